+++
status = "mended"
+++

# roll-shrinks: a roll does not refill an instance that was once drained

## How it showed
An independent test ran `drain 1`, `drain 0` and `fill 0` in a tier of two, so that both served. `ferry roll` then exited with 0, and left one serving and a wanted size of 1.

## Cause
The wanted size still lists instance 1 as drained, although it serves. So the roll takes it for one that [is to stay empty](roll-fills.md).

## Fix
The roll fills an instance again whenever its own drain has lowered the wanted size, unless an operator had left that instance cordoned.

To take an instance off the list as soon as it serves was rejected. If another instance dies during a roll, the leader fills the one that has just been restarted. The roll's `fill` would then raise nothing, and the tier would stay smaller.

## Cost
None.

## Tests
- `a_roll_refills_an_instance_that_was_once_drained_and_serves_again` in `crates/ferry/tests/commands/upkeep.rs`
- `nor_does_a_roll_grow_the_tier_if_that_instance_is_the_only_one_that_serves` in `crates/ferry/tests/commands/upkeep.rs`
