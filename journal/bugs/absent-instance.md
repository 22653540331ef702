+++
status = "mended"
+++

# absent-instance: a resumed roll passed over a fenced instance in silence

## How it showed
An independent test resumed a roll while an instance was cut off. It exited with 0, and the old process then joined again.

## Cause
A resumed roll knew only the instances that were in the table at that moment.

## Fix
At its end it names those that have failed since it began and were not replaced, and exits with 3. It finds them among the failovers and the back-offs.

## Cost
An instance that was already out of the tier when the roll began is no part of it. Nor is a spare that drops out while `timing.back_off` is zero, since nothing records that.

## Tests
- `a_resumed_roll_names_an_instance_that_was_out_of_the_tier` in `crates/ferry/tests/commands/upkeep.rs`
