+++
status = "open"
severity = "high"
breaks = ["B16", "D43", "N123"]
harm = "outage"
summary = "A failover prefers a spare that the next hops ignore to a healthy instance that was drained."
when = "An instance dies while one spare is cut off from the next hops, and the only other was emptied by `ferry drain`."
effect = "The cut-off spare gets the slots, and their connections neither work nor are reset. If it serves alone, nothing repairs that."
remedy = "Stop a spare that the status calls cut off. Afterwards, fill the healthy instance and drain the other."
+++

# ignored-heir: a cut-off spare inherits before a healthy drained instance

## How it showed
In an independent test instance 0 served, 1 had been drained, and 2 was a spare that the next hop's firewall dropped. The status said that 2 gets no slots. When 0 was killed, all 128 slots went to 2. None of 40 connections worked or was reset in the 45 s watched. It is new since 1f2b04bf, and came with 77c963b0.

## Cause
In `plan/fleet.rs`, `is_cordoned` now counts with the autoscaler off too, and in `Standing` it outweighs `is_ignored`, `is_unheard` and `is_backed_off`. Once 2 serves alone there is no instance to compare it with, so it no longer counts as cut off.

## Fix
None was tried. `Standing` could rank an instance that cannot serve below one that was drained.

## Cost
Not known.

## Tests
- `a_drained_instance_inherits_before_a_spare_that_the_next_hops_ignore` in `crates/sim/tests/races/size/destinations.rs`
