+++
status = "mended"
+++

# hop-flap: a cut from the switches moves flows between healthy next hops

## How it showed
In an independent test, flows changed next hop 281 times in six cuts of 3 s. Nothing was lost or reordered, but the paths were equally long.

## Cause
Answers to pings come through the switches. So the next hops fall silent one by one, and the first to be heard again takes the others' slots.

## Fix
Flows leave a next hop only if it has left a probe and its repeats unanswered while some other ping was answered (`next_hop/health.rs`). So that this is known within the 1.5 s, a worker that has heard nobody for 176 ms pings up to eight other checked next hops.
If nobody answers, nothing changes. At the first answer, each next hop that was in doubt is checked afresh.

To count no silence while no switch is heard was considered. It would not cover a cut between the worker and the next hops.

## Cost
A next hop that dies during a cut is left up to 0.45 s after the first answer that follows the cut, and not at that answer. A sound next hop gets one more ping from each worker when another dies.

## Tests
In `crates/protocol/src/next_hop/tests.rs`:
- `a_worker_that_is_cut_off_keeps_its_flows_with_their_next_hops`
- `no_cut_changes_a_flows_next_hop_whenever_it_begins_and_ends`
- `a_next_hop_that_has_died_during_a_cut_is_left_after_it`
