+++
status = "mended"
+++

# lenient-judge: the runner called a run with two owners invalid, and excused losses that no fault explains

## How it showed
By reading. A run whose runner had fallen behind, or dropped one datagram, was `invalid` whatever the tier had done. And any loss was excused while its switch or its owner was frozen or cut off, though all survived and no store filled.

## Cause
Both rules were wider than their reasons.

## Fix
Two owners, a duplicate, a reordering or a log that forgot a batch now fail such a run. A remap, a reset or a port conflict still leaves it invalid, since a runner that is late lets flows time out.

A freeze or a cut excuses a loss only if the switch says that its store or its socket was full, or is killed later, or if the slot's owner dies in that run. Across hosts the excuse is as wide as it was,
since a partition there cuts switches off from the traffic too.

## Cost
None.

## Tests
In `crates/lab/src/judge/tests.rs`: `what_no_runner_could_feign_fails_a_run_that_the_runner_spoiled` and `a_freeze_or_a_cut_that_all_survive_excuses_no_loss_while_the_switch_has_room`.
The 75 runs of the fault matrix that freeze or cut something passed under the narrower excuse, on UDP, and so did 16 such corners on rings, with one fresh seed each.

## Review
Only read. Both rules are stricter than they were. The excuse is still wider than its cause in that an overflow, or a death of the slot's owner, counts at any time in the run.
