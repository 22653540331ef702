# dead-hop: flows leave a dead next hop after more than 1.5 s

**Open.**

## How it showed
At 596020bf the case `dead-hop` missed D19's 1.5 s by under 5 ms, in one try of six. The simulator needs no stolen time for it. Of 1,000 deaths a millisecond apart, 28 are late on either transport, and the worst takes 1.528 s.

## Cause
A next hop that dies just after an answer gets its next marker a second later, and is silent after half a second more. That alone uses up the bound.
But silence is judged only as a marker is repeated, and on a short path the waits are 2, 2, 4, 8, 16, 32, 64 and then 100 ms. Their sum first passes 500 ms at 528.

A worker also sends at most 200 such markers a second, so with more next hops each waits longer for its turn (reasoned).

## Fix
None has been tried. To end the last wait at 500 ms would still leave no room for a late turn.

The one to try, in `crates/protocol/src/worker/next_hops.rs`: take a next hop for silent after 400 ms with no answer, and end the last wait there. That leaves 100 ms of room.
It needs a constant of its own, since moves use `SILENT_AFTER` too. More frequent markers would do as well, but would use up the ration of a next hop that answers one echo a second.
Neither mends the case of over 200 next hops, where those of routes with `health_check` would have to go first.

## Cost
None so far. With that fix, a live next hop that answers nothing for 400 to 528 ms would lose its flows, which may reorder them (reasoned).

## Tests
`flows_leave_a_dead_next_hop_in_time_whenever_it_dies` in `crates/sim/tests/races/next_hops.rs` is expected to fail. It has two next hops.

## Known issue
With `health_check` on a route, flows can take 1.53 s to leave a dead next hop, and not 1.5 s, if it dies just after it has answered a marker. Their packets are lost until then. By reasoning it takes longer with over 200 next hops: 5 ms more for each.

## Review
None yet.
