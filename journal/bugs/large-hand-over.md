+++
status = "open"
severity = "medium"
breaks = ["B14", "D42", "D65"]
when = "A slot has hundreds of thousands of busy flows, on a worker with little time to spare."
effect = "A drain cannot move it."
remedy = "Create the tier with enough `slots` to keep each far smaller."
+++

# large-hand-over: a slot whose flows change faster than they are copied was paused for too long, and does not move

Part of it is mended. 

## How it showed
At the simulator's costs, 100 µs a packet and 10 µs a record. With no fault, a worker that was 91% busy held a slot of 12,000 active flows for 73 ms, and then aborted.
By reasoning, the shipped program needs some hundreds of thousands of active flows in one slot for that.

## Cause
After 100 ms of catching up, a source held the slots whatever was left, and exported all of it in one turn.

## Fix
A source times its full parts. If the changes would take over half of `hold_deadline` at the rate of the quickest, it aborts without holding. Such a hold would have run out of time anyway,
since the destination needs as long again.

That left a move that failed again and again, so that an instance which was sent SIGTERM served on until it was killed. Three more rules deal with that.

- If the first pass leaves too many changes, the source makes more, for up to 8 s, and both parties copy whenever no packets wait. A fixed share of all the spare time was tried first: the queue drifted up to 57 ms, and shedding began. A hurried worker is never idle, so only a standing queue now lets it count the copy towards saturation.
- If the source is to exit, both take half of their time after 2 s of that, in mid-pass if need be. So they do once it has released no slot for 10 s, if at its pace that would become 25. Packets then wait, or are shed, since open flows count for more than time.
- The markers of a large hand-over leave a turn ahead of its export. They used to leave after it, so the wait for a mute next hop did not fit the hold, which aborted after 35 ms, again and again. If a stall in between leaves the export no time, the hold ends without it.

Three things are left.

- A plain drain of a worker whose spare time is no more than its changes need. In the first race the two are equal, at 9%. No flow is at stake there, so the move gives way and the packets do not.
  From about 93% busy, even a first pass can make the worker count as saturated. It then sheds a little, and the slot moves.
- A rescue breaks the bound on a pause, and the promise that SIGTERM costs no packet.
- The leader gives up an operation in which no slot has moved for 30 s, so a rescue has 20. In the simulator a slot of 400,000 busy flows moves after 18 s, and by arithmetic one of a million would not.
  While a rescue began only between two passes, one of 150,000 never moved.

## Cost
A hurried copy keeps the other slots for its destination waiting. The rescue of a worker that is to exit delayed packets in the simulator by 55 to 70 ms with 12,000 flows in the slot, by 0.6 s with 100,000, by 1.4 s with 150,000, when it also shed 840, and by 3.9 s with 400,000.
The destination gives half of its time too, so its other slots pay as well, by reasoning.

The holds that are no longer begun would have aborted in the shipped program, by reasoning: a record costs [over twice as much to import](../decisions/flow-table.md) as to export.

## Tests
In `crates/sim/tests/races/delays.rs`. None of it was run on the shipped program.

- `a_final_copy_is_not_begun_with_more_changes_than_a_pause_has_time_for`
- `a_final_copy_is_not_begun_with_more_changes_than_a_mute_next_hop_leaves_time_for`
- `a_copy_that_cannot_keep_up_takes_all_the_time_that_packets_leave`
- `a_worker_that_is_to_exit_hands_over_a_slot_though_packets_leave_too_little_time_to_copy_it`
- `a_worker_that_is_to_exit_hands_over_a_slot_however_long_a_pass_takes`
- `but_a_long_pass_that_will_end_in_time_delays_no_packet`
- `no_hold_begins_after_a_hurry_that_was_in_vain`, since the first of these now passes without the first rule
- `a_hold_that_has_no_time_left_for_its_export_ends_without_it`

Expected to fail:

- `a_slot_moves_though_it_changes_faster_than_it_is_copied`
- `the_rescue_of_a_worker_that_is_to_exit_delays_no_packet_by_over_50_ms`

## Known issue
A drain cannot move a slot that has hundreds of thousands of busy flows off a worker that has too little time to spare to copy their changes. It gives up, and harms no flow. Send the instance SIGTERM, and it takes the time from its packets, which for some seconds are shed, or delayed by seconds. If the slot is so large that half of the worker's time cannot copy it in 20 s, even that fails, and the instance serves on until it is killed, which ends those flows. Found a tier with enough `slots` that each stays far smaller.

## Review
An independent review drained slots of 1,000 to 12,000 busy flows in the simulator, with the rule and without. It kept the rule, since by reading the shipped program aborted those moves before too. That was not run.

A second review drained and terminated workers that were 77 to 94% busy, with 3,000 to 150,000 flows, with the three later rules and without. Most of the moves that used to fail now complete, and no drain shed more or took a packet past 50 ms that had not before.
But a hurry of 8 s can stand in the way of luck: two drains at 93 and 94% that used to get through in under 5 s had not in 9 s. The review found the larger cost of a rescue, and the slots that get none.
It also found that a source which stalled for 35 ms after its markers had left still exported, for a hold that was bound to abort, and so delayed packets by 62 ms and not 45. That is mended. A second reader found no fault in the mend, by reading: a hold begins only if its export would take half the deadline at most, so the new rule ends none that has just begun.

A third review attacked the rescue by the clock alone. A worker that was 91% busy, with 90,000 idle flows in a slot, used to exit after 20 s with no packet over 6 ms late. The rescue made that 424 ms, for nothing.
A first pass is now rescued only if it would take 25 s. One that would have ended between 25 and 30 s still pays.

## The conditions in full
A drain cannot move a slot that has hundreds of thousands of busy flows off a worker that has too little time to spare to copy their changes. It gives up, and harms no flow. Send the instance SIGTERM, and it takes the time from its packets, which for some seconds are shed, or delayed by seconds. If the slot is so large that half of the worker's time cannot copy it in 20 s, even that fails, and the instance serves on until it is killed, which ends those flows. Found a tier with enough `slots` that each stays far smaller.
