+++
status = "mended"
+++

# ignored-filled: a next hop's outage hides that it ignores a spare

## How it showed
In an independent test a next hop was down for 2 s, or all switches froze. The autoscaler then filled a spare that this next hop ignored.

## Cause
A next hop counts as ignoring an instance only while it is answering another.

## Fix
`Echoes` keeps since when each worker has found a next hop silent, and when it last reported an answer. A next hop that answers nobody still counts as ignoring a worker that found it silent 5 s before it last answered one that serves.
The margin grows by 10 ms for each next hop, since workers probe them in turn and so notice a death at different times.

The memory lasts five minutes. Without a bound, a next hop that had died for good would keep the tier from growing until an operator came.

A spare that joins during the outage, or just before it, cannot be told from a sound one, and may be filled. Nor can any spare after all the coordinators have restarted during the outage.

## Cost
If the outage was the firewall's repair, the spare waits until the next hop is back, or for five minutes.

What remains is open as [ignored-in-outage](ignored-in-outage.md).

## Tests
- `a_next_hops_outage_does_not_hide_that_it_ignores_a_spare` in `crates/sim/tests/races/size/destinations.rs`
- `a_next_hop_that_stays_dead_does_not_bar_a_spare_for_ever` in `crates/sim/tests/races/size/destinations.rs`
