# large-hand-over: a slot whose flows change faster than they are copied was paused for too long, and does not move

**Partly mended.**

## How it showed
At the simulator's costs, 100 µs a packet and 10 µs a record. With no fault, a worker that was 91% busy held a slot of 12,000 active flows for 73 ms, and then aborted.
By reasoning, the shipped program needs some hundreds of thousands of active flows in one slot for that.

## Cause
After 100 ms of catching up, a source held the slots whatever was left, and exported all of it in one turn.

## Fix
A source times its full parts. If the changes would take over half of `hold_deadline` at the rate of the quickest, it aborts without holding. Such a hold would have run out of time anyway,
since the destination needs as long again.

The pause is gone, but the move still fails, and is tried again until the slot is quieter, or the operation gives up after 30 s. In the race the copy gets 4.5% of the worker, and would need all of the spare 9% just to keep up. Giving it a fixed
quarter was not tried: the worker's packets would then queue for longer than a pause. The cure is to hand over a part of a slot, which the protocol cannot do.

A smaller hand-over can still be held in vain. If its export takes over 5 ms and a next hop answers no marker, the wait does not fit the hold, which aborts after 35 ms, again and again.
That delayed packets by up to 59 ms, as it did before. Nothing was tried for it.

## Cost
None in the shipped program, by reasoning: a record costs [over twice as much to import](flow-table.md) as to export, so the holds that are no longer begun would have aborted.
In the simulator some of them did complete, in 20 to 80 ms, because a turn there sends before it pays for its work.

## Tests
In `crates/sim/tests/races/delays.rs`, both with the first reproduction's workload: `a_hand_over_is_not_begun_with_more_changes_than_a_pause_has_time_for`, which passes, and
`a_slot_moves_though_it_changes_faster_than_it_is_copied`, which is expected to fail. So is `a_hand_over_is_not_begun_with_more_changes_than_a_mute_next_hop_leaves_time_for`.

## Known issue
A nearly full worker cannot hand over a slot that has hundreds of thousands of busy flows, or tens of thousands if a next hop answers no echo request. The move aborts until the slot is quieter, in the second case after a pause that can exceed 50 ms. So a drain gives up, and an instance that was sent SIGTERM serves on until it is killed, which ends those flows. Found a tier with enough `slots` that each stays far smaller, and let `ferry drain` complete before you stop an instance.

## Review
An independent review drained slots of 1,000 to 12,000 busy flows in the simulator, with the rule and without. It kept the rule, since by reading the shipped program aborted those moves before too. That was not run.
