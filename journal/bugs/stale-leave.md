+++
status = "open"
severity = "medium"
breaks = ["B14"]
when = "The leader stalls just as an instance that has had SIGTERM is given slots."
effect = "Packets for a slow next hop wait half a second, and can be reordered."
remedy = "None."
+++

# stale-leave: a leader lets a worker go on an old word, and moved packets wait half a second

## How it showed
In seed 8700014451, at a841be38, a SYN took 87 ms. The destination of a move kept back one next hop's packets for the whole half second, though the other two sources of that operation had their answers after 0.2 s.
The earlier packets of that wait were excused by other faults. None was lost or reordered.

## Cause
A worker that is leaving tells the leader whether it is still sending, which includes waiting for a marker's answer. The leader keeps the last such word, and does not know how old it is.

This worker said that it was not sending while it had no slots. The commit that recorded it as leaving also planned a move to it. The leader then froze for a second, and acted on none of the worker's words of that time.
It moved the slots on, and let the worker go by the first word, 0.7 ms after its release and before its next report. So nobody was left to tell the destination of an answer.

## Fix
None has been tried. The leader could forget a worker's word that it is not sending whenever that worker owns a slot.

## Cost
None, as nothing has changed.

## Tests
Expected to fail: `the_seed_in_which_a_source_leaves_before_its_barrier_ping_is_answered_passes` in `crates/sim/tests/seeds.rs`. Any change may send that seed on another course, so its passing would prove no fix. No race has been written.
The reordering is reasoned from [unanswered-release](unanswered-release.md#known-issue), and was not seen.

## Known issue
If the leader stands still just as an instance that has had SIGTERM is given slots, it can later let that instance go before a next hop has answered its last marker. The moved flows' packets for that next hop then wait for half a second, as if the instance had died. If its path to that next hop stalls for longer than that, they can be reordered.

## Review
None yet.

## The conditions in full
If the leader stands still just as an instance that has had SIGTERM is given slots, it can later let that instance go before a next hop has answered its last barrier ping. The moved flows' packets for that next hop then wait for half a second, as if the instance had died. If its path to that next hop stalls for longer than that, they can be reordered.
