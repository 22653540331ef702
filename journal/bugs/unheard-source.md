+++
status = "open"
severity = "low"
breaks = ["D63"]
harm = "refusal"
summary = "An instance that the leader does not hear keeps all its slots while the tier grows."
when = "The load rises past what a serving instance can hold, while it is cut off from the coordinators."
effect = "That instance refuses connections, though the others have room."
remedy = "Mend its path to the coordinators. A lower `target_busy` leaves it more room."
+++

# unheard-source: growth does not relieve an instance that is not heard

## How it showed
The scene of [auto-unheard](auto-unheard.md) was run again after that fix. The tier grew during the cut, but 284 of 10,000 connections were still refused, where 748 had been.

## Cause
A move's source takes its orders from the leader, so no move starts from an instance that is not heard. Its half of the connections was over its limit by about that number when the cut ended. The refusals were not traced to it by its counters.

## Fix
None was tried. The orders and reports of a move would have to go through the switches or the destination.

## Tests
- Expected to fail: `the_instance_that_is_not_heard_gives_up_its_share_too` in `crates/sim/tests/races/autoscaling.rs`
