# late-agreement: a late next hop and a short wait for a core abort a move

**Open.** The fix of [unanswered-release](bug-unanswered-release.md) brought it.

## How it showed
From outside at 950b9b53, in the case `slow-hop:uneven`, whose next hop answers each marker after 0 to 100 ms. One move in 22 rescales was aborted as `deadline`, and the longest hold was 33.6 ms.
Row D30 of [the promises](../docs/promises.md) says that a late next hop cannot abort a move. The tier and the next hop had two cores between them, and 0.1% of their time was stolen.

## Cause
A source that has no answer may release only once its destination has agreed to keep packets back. It asks 10 ms before `hold_deadline`, and aborts if it has no agreement by then. So either party may stand still for less than 10 ms there, where a move whose next hop answers has 30.
A source that is woken over 5 ms after the deadline aborts too.

The simulator shows the first of these. The case does not measure waits for a core, so that one caused its abort is inferred.

For diagnosis the case was run 16 more times, and failed once, with a hold of 35.4 ms. At 6604b81c it held in 16 of 16, which is too few to tell the two apart. These rules are the same in both.
But [copies of markers](bug-late-answer.md) give the case's next hop more to do on those two cores, and may have made it likelier.

## Fix
None was tried. To ask as the hold begins would leave the whole deadline, at the cost of two more messages in every move.

## Cost
None, as nothing has changed.

## Tests
`a_short_wait_for_a_core_aborts_no_move_whose_next_hop_answers` in `crates/sim/tests/races/next_hops.rs` passes.
Expected to fail: `nor_one_whose_next_hop_is_late` in `crates/sim/tests/races/next_hops.rs`.

## Known issue
If a next hop is late to answer a move's marker, and either instance waits for a core for over about 5 ms near the end of the pause, the move is aborted and tried again. No packet is lost, but its flows are paused twice. Let every next hop answer ICMP echoes promptly, and give each instance cores of its own.

## Review
Found by the check from outside. Nobody else has looked at it.
