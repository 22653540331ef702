+++
status = "open"
severity = "low"
breaks = ["D67"]
harm = "wrong answer"
summary = "`ferry roll` can leave the tier one instance smaller, and exit with 0."
when = "An instance was drained, and came to serve again without a `fill`, as when the only other one was drained. Then the tier is rolled."
effect = "That instance is left empty, and the roll reports success."
remedy = "Run `ferry fill` for that instance before the roll, or `ferry scale` afterwards."
+++

# roll-shrinks: a roll does not refill an instance that was once drained

## How it showed
An independent test ran `drain 1`, `drain 0` and `fill 0` in a tier of two, so that both served. `ferry roll` then exited with 0, and left one serving and a wanted size of 1.

## Cause
The wanted size still lists instance 1 as drained, although it serves. So the roll takes it for one that [is to stay empty](roll-fills.md).

## Fix
None has been tried. An instance that serves again should no longer count as drained.

## Tests
- `a_roll_refills_an_instance_that_was_once_drained_and_serves_again` in `crates/ferry/tests/commands/upkeep.rs`, expected to fail
