+++
status = "mended"
+++

# who-refounded: `ferry who` is certain and wrong on the logs of a tier that was founded again

## How it showed
On files written by hand, a flow that had died 380 s before was named with no doubt.

## Cause
A port is in another slot if the new tier has other slots or addresses. The reader looked for deaths and gaps in whichever slot it had read last.

## Fix
It takes the slot from the last line about the port before the time that is asked for. If another history has begun since that line, the port may be in any slot, and a gap in any of them counts.

## Cost
After a restore or a new founding, more answers are uncertain until the port is next used. If the new tier has fewer slots, they all are, unless the old tier's files are left out.

## Tests
- `a_port_that_has_changed_its_slot_is_not_vouched_for_by_the_old_one` in `crates/node/src/nat_log/tests.rs`

That is the first reproduction, and it passes.

## Review
Only read. Nothing was found.
