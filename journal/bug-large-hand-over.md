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

The pause is gone, but the move still fails, and is tried again until the slot is quieter. In the race the copy gets 4.5% of the worker, and would need all of the spare 9% just to keep up. Giving it a fixed
quarter was not tried: the worker's packets would then queue for longer than a pause. The cure is to hand over a part of a slot, which the protocol cannot do.

## Cost
None to speak of, by reasoning. The quickest part errs on the side of trying.

## Tests
In `crates/sim/tests/races/delays.rs`, both with the first reproduction's workload: `a_hand_over_is_not_begun_with_more_changes_than_a_pause_has_time_for`, which passes, and
`a_slot_moves_though_it_changes_faster_than_it_is_copied`, which is expected to fail.

## Known issue
A nearly full worker cannot hand over a slot that has hundreds of thousands of busy flows: the move aborts, harming no packet, until the slot is quieter. Found a tier with enough `slots` that each stays far smaller.
