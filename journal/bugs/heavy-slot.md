+++
status = "requirement"
severity = "low"
breaks = ["D65"]
harm = "outage"
summary = "A slot that brings over a quarter of a switch's retransmit buffer during a pause never moves, so a drain cannot complete."
when = "One slot brings a switch over a quarter of `limits.switch_store_total` during a pause: over 1.3 Gbit/s at the least that is allowed."
effect = "That slot's moves abort, so a drain cannot complete."
remedy = "Keep the default, which covers 40 Gbit/s."
+++

# heavy-slot: a slot that fills half of a switch's store within one hold never moved

This is now a requirement: a switch needs memory for four times what its busiest slot brings in one pause. A total of under 32 MiB is refused, which covers a slot of 1 Gbit/s through one switch, and the default covers 40. No minimum can cover every rate. The marked test sets a smaller total past that check.

## How it showed
By reading: the list of failures admitted it. The first race below shows it with a store of 128 KiB and a next hop that is 10 ms away.

## Cause
A hold is given up before it can fill a switch's store, since a full store drops packets. Every try meets the same traffic, and a slot cannot be split.

## Fix
`switch_store` only divides a switch's memory among the workers. Once two holds have aborted for it, between 1 and 10 s apart, the switch lets a worker have half of what the others leave of `switch_store_total`,
until 10 s after the last such abort. The limit then comes down as the store empties, as any lowered limit does.

A slot that fills a quarter of the total in one hold still cannot move. Its packets must be kept somewhere for a round trip to the next hop, or be dropped, or overtake those before them, and the switch has no more memory.
A worker could keep them instead, but then the switch's copy would no longer make good a lost forward.

So where one hold's traffic exceeds the total, as in the test that is expected to fail, one of four things must give way: the operator's limit on memory, a packet, the order, or the move. Promise 5 says which:
at the buffer limit a move aborts and drops nothing. Between a quarter of the total and all of it a fix is possible, by lending the room that is kept for other workers and for what arrives during an abort.
That risks their packets for the sake of a move.

**Tried and undone:** to let a hold fill all that is lent, and keep only half of `switch_store` for its abort. The race's slot then moved with a total of 1.5 MiB, where it needs over 2. But what is stored for any other worker
lowers a link's limit, and during a loan that worker may store far more than `switch_store`. So when one stalled for 1 ms in a burst, the switch dropped packets, which is worse than a move that aborts.

One way is left, and has not been built. The source could copy each held packet to the destination before it lets go, and the switch could then forget it, since whichever of the two ends up the owner has it.
That is a new step in every move's protocol, and it only puts `move_buffer` in the place of this limit.

## Cost
For those seconds any worker's share, a dead one's too, can exceed `switch_store`. The total holds as before. By default `switch_store` is already half of it, so nothing changes.

## Tests
In `crates/sim/tests/races/packets.rs`: `a_slot_moves_though_it_fills_half_a_store_in_every_hold` and `a_hold_that_has_borrowed_leaves_room_for_a_neighbours_stall`. `a_slot_moves_though_it_fills_all_that_a_switch_may_store_in_every_hold` is expected to fail. It was not run on the shipped program.

## Review
An independent review flooded the slot with totals of 256 KiB to 64 MiB, and in two runs killed the destination in a hold. Nothing was dropped, no packet waited over 14 ms, and a move that did not fit aborted.
By reading, a worker that dies or stalls for a second while its link is over half full of held packets starts the loan too, and a link that stays over a quarter full keeps it up. The total bounds both.

A second reader undid the larger hold. The race with a neighbour's stall dropped three packets with it, and drops none without.
