+++
status = "open"
severity = "low"
breaks = ["D39"]
harm = "lost packets"
summary = "A switch can shed a packet though its worker is not overloaded."
when = "It is not known. One seed of overload showed it, on both transports, in 4,457 fresh runs."
effect = "A packet is shed after about 70 ms."
remedy = "None is known."
+++

# shed-without-overload: a packet was shed for a worker that was not overloaded

## How it showed
In seed 1944001727 of the simulator, during [a run of fresh seeds](../decisions/redrawn-seeds.md). It has not been tried on real processes.

## Cause
It has not been traced. `simulate replay 1944001727` prints the run.

## Fix
None has been tried. A change that redraws the seed can make its test pass without mending the bug.

## Tests
- Expected to fail: `nothing_is_shed_for_a_worker_that_is_not_overloaded` in `crates/sim/tests/open_seeds.rs`
