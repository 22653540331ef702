+++
status = "mended"
+++

# short-operation: a drain, a fill or a roll ends well with too few instances serving

## How it showed
With processes stopped at random for up to 1.5 s, `ferry roll` of five instances said "5 of 5" and exited with 0 with four serving, in 7 runs of 20. The tier stayed so.

## Cause
Every plan empties an instance that is cut off, as it should. Only a scale then waited for its number: a drain or a fill was `complete` with any number from one up, and nothing made up the loss afterwards.

## Fix
No operation is `complete` until as many serve as it named. It waits 5 s for that, and otherwise ends `rolled_back`. The [wanted size](../decisions/wanted-size.md) outlives it, so the tier fills the next instance that can serve.
An earlier fix had the roll scale back by itself. That is deleted, and the roll only waits.

## Cost
A drain during which another instance dies, with no spare, now exits with 1, although the drained instance is empty.

## Tests
- `a_drain_is_not_complete_with_a_second_instance_emptied` and `a_fill_is_not_complete_with_another_instance_emptied` in `crates/sim/tests/races/readiness.rs`
- `a_roll_ends_with_as_many_serving_as_it_began_with` and the three after it in `crates/ferry/tests/commands/upkeep.rs`
