+++
status = "mended"
+++

# roll-drained: a roll left all traffic on an instance that an operator had drained

## How it showed
An independent test drained one of two serving instances and ran `ferry roll`. It exited with 0, and the drained instance had every slot, beside three spares.

## Cause
A cordon ends when its instance restarts, and the roll restarts it. [roll-fills](roll-fills.md) only stopped the roll from filling it by name. It was still the first spare that any plan chose.

## Fix
The roll notes in its operation's key that it found an operator's cordon. After each replacement it drains again any such instance that is no longer cordoned, unless a later `fill` or `scale` has put it to use. That also covers a tier of two, in which the drained instance must carry the flows while the other restarts.

## Other options
A cordon could outlast every restart. But a drain and a restart is the documented way to make an instance a spare again, and a roll must also work with the last release's coordinators.

## Cost
One more operation for each such instance. A tier that is short may give it slots in the moment between its join and that drain. They are moved off again, with no loss.

## Tests
- `nor_does_that_instance_end_up_in_the_place_of_the_only_one_that_served` in `crates/ferry/tests/commands/upkeep.rs`
