# heir-reflects: an heir answers forged TCP segments with no limit

**Open.**

## How it showed

20,000 forged ACKs at a VIP of two instances drew 904 resets. After one instance had died they drew 10,575: one for each that fell in the heir's new slots. Each had 40 bytes, as the ACKs had.

## Cause

Each of a dead owner's connections is owed its reset, and may be silent for two hours. An heir cannot tell those from forged ones.

## Fix

None was made, since the harm is small: TCP is not amplified, and a forger gets as much from any host with a closed port. A budget as large as the dead owner's table would bound it, but a forger could spend that first,
and true connections would then wait for their resets. So would they under any other limit, since a forged segment can be the same, bit for bit, as one that is owed its reset. To answer only a segment that comes twice
would just have the forger send it twice. So no bound keeps promise 4, which comes first.

## Cost

Nothing.

## Tests

- `an_heir_limits_its_errors_about_a_ttl_like_any_owner` in `crates/flows/tests/slot/replies.rs`
- `an_heir_sends_no_more_resets_at_once_than_a_dead_owner_could_be_owed` in `crates/flows/tests/slot/replies.rs`, expected to fail

The run above is of the shipped program as it is now.

## Known issue

For `timeouts.tcp_established` after an instance dies, its slots answer every stray TCP segment with a reset of no greater size, whatever `limits.stray_replies_per_s` says. Until the dead instance's UDP flows would have timed out, they likewise answer UDP, with an ICMP error that is up to 28 bytes longer. A forger can aim those at a third party. Limit resets at the outside router if that matters.

## Review

The marked test shows what this file says. The argument holds for a limit on each victim too, since a forger could spend that of a busy server.
But a segment with a TTL of 1 drew an ICMP error with no limit, which is longer than the segment and owed to nobody. That is now limited. A second reader found no fault in that: such a packet never reaches a flow, and the resets that are owed take nothing from the limit.
