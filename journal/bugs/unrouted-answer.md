+++
status = "mended"
+++

# unrouted-answer: a move from a worker that the switches do not know delays packets by half a second

## How it showed
In 1 of 1,500 [wider seeds](../decisions/simulator.md#wider-seeds) with long faults and chores, with only the control plane at fault. The switches heard no leader for 15 s. An instance restarted meanwhile, was given slots, and handed one on. Its packets waited 530 ms, though every next hop answered.

## Cause
The answer to a marker comes back through a switch, which passed it on only to a worker that its table lists. So the source heard none, and the destination [kept the packets back](unanswered-release.md) for as long as it may.

## Fix
A switch remembers from where each worker that it does not list has asked for a lease, and sends the answers there.

## Cost
One address for each such worker.

## Tests
`a_source_that_the_switches_do_not_know_of_hears_its_next_hops` in `crates/sim/tests/races/next_hops.rs`, and its mutant.

## Review
An independent review read the fix, saw its test fail without it, and found no fault. The address is kept by worker and not by life, so an old life that still asks from elsewhere can cost the new one an answer, and so the old delay (reasoned).
