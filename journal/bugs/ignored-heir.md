+++
status = "mended"
+++

# ignored-heir: a cut-off spare inherits before a healthy drained instance

## How it showed
In an independent test instance 0 served, 1 had been drained, and 2 was a spare that the next hop's firewall dropped. The status said that 2 gets no slots. When 0 was killed, all 128 slots went to 2. None of 40 connections worked or was reset in the 45 s watched. It is new since 1f2b04bf, and came with 77c963b0.

## Cause
In `plan/fleet.rs`, `is_cordoned` counted with the autoscaler off too, and in `Standing` it outweighed `is_ignored`, `is_unheard` and `is_backed_off`. Once 2 serves alone there is no instance to compare it with, so it no longer counts as cut off.

## Fix
With the autoscaler off, a drain now counts against a successor only after everything that keeps one from serving. The test on real processes was not repeated.

## Cost
A drained instance inherits if every other spare is ignored, unheard, backed off or behind.

## Tests
- `a_drained_instance_inherits_before_a_spare_that_the_next_hops_ignore` in `crates/sim/tests/races/size/destinations.rs`
