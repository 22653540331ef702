+++
status = "mended"
+++

# shed-without-overload: a packet was shed for a worker that was not overloaded

## How it showed
In seed 1944001727 of the simulator, during [a run of fresh seeds](../decisions/redrawn-seeds.md). It has not been tried on real processes.

## Cause
An overloaded source was frozen for 90 ms just after a hold. A hold prolongs an overload, and the worker put the whole freeze down to the hold. So 14 ms after it woke, it said again that it was overloaded, and a packet that had come during the freeze was shed.

## Fix
A hold explains less than 50 ms of idleness. After a longer one, the worker must be busy for 55 ms again before it is overloaded.

## Cost
None beyond what any other stall costs.

## Tests
- `a_hold_prolongs_no_overload_across_a_stall` in `crates/protocol/src/overload/meter.rs`
- `nothing_is_shed_for_a_worker_that_is_not_overloaded` in `crates/sim/tests/open_seeds.rs`
