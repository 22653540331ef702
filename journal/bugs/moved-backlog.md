+++
status = "mended"
+++

# moved-backlog: a backlog that moves with its slots delays the destination's own flows

## How it showed
In [an audit of 30 minutes](../runs/audit-results.md#thirty-minutes-at-6c20f9a1), with seed 943709. An instance had been cut off from the switches for 11 s when its slots moved. Packets of slots that had no fault then took up to 213 ms at a destination, 58 of them with every node on a core.
In the simulator, with two workers that are each 20% busy and a cut of 3 s, they take 323 ms. The same drain with no cut delays them by 1 ms.

## Cause
At the flip a switch puts all that it has kept for those slots on the destination's link, and the packets of the destination's other slots wait behind it. The link lets it go within 15 ms, but the worker needs longer to process it.
That is the cause of [heir-backlog](heir-backlog.md) too, where the backlog is 0.7 s at most. Here it is as long as the cut.

## Fix
The backlog waits in [a side queue](../decisions/side-queue.md), and uses the room that the link's own packets leave.

## Cost
The moved slots' fresh packets wait for their backlog, which now gives way to the destination's own packets. A backlog that does not shrink is merged with the link's own packets after half a second or more,
and so is one whose destination gives a slot away. Those packets then wait behind it, as they did before. The fix has been timed only in the simulator.

## Tests
`a_backlog_that_moves_with_its_slots_delays_none_of_the_destinations_flows_by_over_50_ms` in `crates/sim/tests/races/backlogs.rs`, and all of `backlogs/side_queue.rs`.
