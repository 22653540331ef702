+++
status = "open"
severity = "low"
breaks = ["B14"]
harm = "delay"
summary = "A backlog that moves with its slots delays the destination's own flows."
when = "Slots move away from an instance that was cut off from the switches."
effect = "The destination's own flows wait behind their backlog."
remedy = "Keep headroom."
+++

# moved-backlog: a backlog that moves with its slots delays the destination's own flows

## How it showed
In [an audit of 30 minutes](../runs/audit-results.md#thirty-minutes-at-6c20f9a1), with seed 943709. An instance had been cut off from the switches for 11 s when its slots moved. Packets of slots that had no fault then took up to 213 ms at a destination, 58 of them with every node on a core.
In the simulator, with two workers that are each 20% busy and a cut of 3 s, they take 323 ms. The same drain with no cut delays them by 1 ms.

## Cause
At the flip a switch puts all that it has kept for those slots on the destination's link, and the packets of the destination's other slots wait behind it. The link lets it go within 15 ms, but the worker needs longer to process it.
That is the cause of [heir-backlog](heir-backlog.md) too, where the backlog is 0.7 s at most. Here it is as long as the cut.

## Fix
A side queue has been built, and is not in the tree: see [the decision](../decisions/side-queue.md). With it the test below passes.

## Cost
None, as nothing has changed.

## Tests
Expected to fail: `a_backlog_that_moves_with_its_slots_delays_none_of_the_destinations_flows_by_over_50_ms` in `crates/sim/tests/races/backlogs.rs`.

## Known issue
If slots move away from an instance that has been cut off from the switches, their destination is given all that has waited for them at once. The flows that it already had are delayed until it has worked that off: by 323 ms in the simulator, after a cut of 3 s of traffic that would keep it 20% busy. They lose nothing.

## The conditions in full
If slots move away from an instance that has been cut off from the switches, their destination is given all that has waited for them at once. The flows that it already had are delayed until it has worked that off: by 323 ms in the simulator, after a cut of 3 s of traffic that would keep it 20% busy. They lose nothing.
