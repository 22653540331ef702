+++
status = "open"
severity = "medium"
breaks = ["D45", "D47"]
harm = "outage"
summary = "A worker can be fenced, and lose its flows, though no other worker was in reach while it was not."
when = "It is not known. One of 4,457 fresh seeds of overload with faults showed it."
effect = "The worker's flows end, though waiting would have kept them."
remedy = "None is known. Clients must connect again."
+++

# needless-fence: a worker lost its flows though no other was in reach

## How it showed
In seed 1944001322 of the simulator, during [a run of fresh seeds](../decisions/redrawn-seeds.md). It has not been tried on real processes.

## Cause
It has not been traced. `simulate replay 1944001322` prints the run.

## Fix
None has been tried. A change that redraws the seed can make its test pass without mending the bug.

## Tests
- Expected to fail: `a_worker_keeps_its_flows_while_no_other_is_in_reach` in `crates/sim/tests/open_seeds.rs`
