+++
status = "open"
severity = "low"
breaks = ["D49"]
harm = "refusal"
summary = "A tier that had over 2,048 forwards removed before format 10 refuses new UDP at every VIP for `port_hold_down` after each failover."
when = "Over 2,048 UDP VIPs lost backends while format 9 was active, or some hundred thousand backends have left UDP VIPs since. Then an instance dies."
effect = "New UDP flows to VIPs are refused in the dead instance's slots for `timeouts.port_hold_down`."
remedy = "Give `protocol = \"tcp\"` to VIPs that need no UDP, so that their backends are not counted."
+++

# former-backends-overflowed: a tier that lost count of its former backends never trusts a backend again

## How it showed

It is what remains of [many-forwards-removed](many-forwards-removed.md).

## Cause

A tier whose list overflowed in format 9 no longer knows which backends it had. The Bloom filter of format 10 only fills, so after some hundred thousand removals it says as little.

## Fix

None yet. Slots already search for flows whose backends the table does not list, and report when they have none. The leader could ask for such a search, and begin a new list when all slots have answered.

## Cost

None.

## Tests

- `a_list_that_overflowed_in_format_9_does_not_put_a_new_backend_in_doubt_for_ever` in `crates/wire/src/vip/former_backends/tests.rs`, which is expected to fail
