+++
status = "mended"
+++

# frozen-unlogged: queries left after a freeze with their flows over, and the answers went to other clients

## How it showed
An independent test froze a tier's only instance for 135 s, while 174 queries waited for the NAT log. They left when it woke, and every answer reached another client. After a freeze of 12 s the answers were refused.

## Cause
A flow's timeout and its port's hold-down counted from when its packet was translated. A worker that stands still or has no lease keeps translated packets for as long as that lasts: for the NAT log, for a move's order, in a bundle, or in the queue of a socket.

## Fix
A worker that has been unable to send for a second, and has any translated packet that has not left, renews every UDP and echo flow that had a packet in the seven seconds before. Nothing waits for longer than that while the worker can send. It does so before any flow can be found to have timed out, and again each second (`protocol/src/worker/late_sends.rs`). The [charges](billed-unsent.md) tell it what its driver still has.

A second independent test found a way round that. A move's final copy takes along the packets that wait for the NAT log, and the destination stood still before it read the release. It renewed only the slots that it owned as it woke, and all 999 answers reached other clients.
So a destination that takes over such packets a second or more after the final copy renews their slots' flows in the same way.

To drop such packets would have been simpler, but they had been accepted.

## Cost
One pass over the worker's flows after such a stall, and one a second while it has no lease. Some idle flows are kept for longer by the length of the stall.

## Tests
- `a_packet_that_waited_through_a_freeze_leaves_with_its_flow_still_open_for_the_answer` in `crates/sim/tests/races/moves/nat_log.rs`
- `so_does_one_that_a_move_has_taken_along` in `crates/sim/tests/races/moves/nat_log.rs`
- `a_lookup_whose_query_leaves_late_waits_for_its_answer_from_then` in `crates/flows/tests/slot/queries.rs`
