+++
status = "mended"
+++

# hairpin-late-answer: a late DNS answer passed in another VIP's name, and reached another tenant

## How it showed

In an independent test two DNS VIPs shared a backend, and two tenants asked one each through the NAT. Of 1,000 answers that were 32 s late, 31 and 80 reached the other tenant.

## Cause

The public port was held down only towards the first VIP, and a balanced lookup left no note of its client and backend.

## Fix

It leaves one for `port_hold_down`, unless its backend serves UDP for that VIP alone.

## Cost

Each lookup at a shared backend leaves 27 bytes for two minutes.

## Tests

- `a_late_answer_to_a_lookup_does_not_pass_in_another_vips_name` in `crates/flows/tests/slot/streams.rs`
