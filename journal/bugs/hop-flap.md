+++
status = "mended"
+++

# hop-flap: a cut from the switches moves flows between healthy next hops

## How it showed
In an independent test, flows changed next hop 281 times in six cuts of 3 s. Nothing was lost or reordered, but the paths were equally long.

## Cause
Answers to pings come through the switches. So the next hops fall silent one by one, and the first to be heard again takes the others' slots.

## Fix
Flows leave a router only if it stays silent for 250 ms after something else has answered a ping that was sent during its silence (`next_hop/health.rs`).
So that this takes no longer than before, a worker that has missed a router's answers for 100 ms pings up to six others.

## Cost
Those pings. A next hop that dies during a cut is left up to 1.3 s after the cut has ended.

## Tests
In `crates/protocol/src/next_hop/tests.rs`:
- `a_worker_that_is_cut_off_keeps_its_flows_with_their_next_hops` failed before.
- `no_cut_changes_a_flows_next_hop_whenever_it_begins_and_ends`
- `a_next_hop_that_has_died_during_a_cut_is_left_after_it`
