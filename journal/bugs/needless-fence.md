+++
status = "mended"
+++

# needless-fence: a worker lost its flows though no other had a lease

## How it showed
In seed 1944001322 of the simulator, during [a run of fresh seeds](../decisions/redrawn-seeds.md). The leader and one worker froze, and one switch of two restarted, so every lease lapsed.
The next leader fenced the frozen worker with its first writes.

## Cause
A fence waits until another worker can take the slots. The leader asked only whether it and the switches heard that other worker, and not whether anybody's renewals reached it.

## Fix
A worker counts as a possible successor only while it holds a lease, or has just told of a renewal from the leader.

## Cost
After every lease has lapsed, a dead worker is fenced one renewal later.

## Tests
- `a_worker_keeps_its_flows_while_no_other_can_get_a_lease` in `crates/sim/tests/races/outages.rs`
- `a_worker_keeps_its_flows_while_no_other_is_in_reach` in `crates/sim/tests/open_seeds.rs`
