+++
status = "mended"
+++

# stale-notice: the error for an ended flow came after the next flow between its ends had begun

## How it showed
In an independent test, `ferry flow kill` ended 40,000 UDP flows. About 90 of 100 busy clients went on from a new port, and got the old flow's error up to 409 ms later. Beside a dead switch, about 150 of 80,000 flows had their server told of the port's last flow.

## Cause
Notices wait in a queue, which the worker empties at 128,000 a second. Packets overtook it, and so did a slot that moved. A notice that found the queue full was dropped, so a UDP client could also be remapped with no error at all.

## Fix
The queue is indexed by slot and ends. A notice is sent at once when a flow opens between its ends, before its slot is held for a move, or when the queue is full. A UDP client's packet that finds its notice still waiting is refused, since that client has surely not been told.

To send a slot's whole queue before any flow opens there would have been simpler. But after a kill of millions of flows, every slot would then do so within milliseconds.

## Cost
A notice takes about twice the memory, so a full queue has about 200 MB. While any wait, opening a flow costs two or three more searches. A move that meets a large kill sends its slots' notices in one burst. These are from reading the code.

## Tests
- `no_flow_opens_between_two_ends_while_one_of_them_has_yet_to_be_told_of_the_last` in `crates/flows/tests/slot/ending.rs`
- `no_notice_is_lost_however_many_wait` in `crates/flows/tests/slot/ending.rs`
- `a_slot_is_held_for_a_move_only_once_the_ends_of_its_ended_flows_have_been_told` in `crates/protocol/tests/rules/notices.rs`

The simulator's checker used to accept a notice if any of the flow's bindings had been idle. It now wants the latest to be.
