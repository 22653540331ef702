+++
status = "mended"
+++

# drained-heir: a drained instance inherits while another spare stands by

## How it showed
In an independent test the only serving instance died, and one that was drained for maintenance got every slot. Switching it off reset all connections again.

## Cause
The fix of [cordon](cordon.md) counted the cordon only while the autoscaler was on.

## Fix
It always counts. Three races had relied on a drained instance inheriting. They now drain the other spares too, and check the same things.

## Cost
None.

## Tests
- `a_drained_instance_inherits_nothing_while_there_is_another_spare` in `crates/sim/tests/races/size/destinations.rs`
