+++
status = "mended"
+++

# roll-absent: `ferry roll` exited with 0 although it had passed over an instance

## How it showed
An independent test cut an instance off 3 s before a roll. The roll said "3 of 3" and exited with 0, and then the old process joined again.

## Cause
The roll counted only the failures since its own first step.

## Fix
It also names each instance that it has not replaced, and that is in back-off from a failure in the week before it began.

## Cost
An instance that has died for good makes rolls exit with 3 for a week. Without that bound it would do so for ever. With `timing.back_off = 0` the log has no back-offs, so only failures during the roll count.

## Tests
- `a_roll_names_an_instance_that_failed_before_it_began` in `crates/ferry/tests/commands/upkeep.rs`
