# heavy-slot: a slot that fills half of a switch's store within one hold never moved

**Partly mended.**

## How it showed
By reading: the list of failures admitted it. The first race below shows it with a store of 128 KiB and a next hop that is 10 ms away.

## Cause
A hold is given up before it can fill a switch's store, since a full store drops packets. Every try meets the same traffic, and a slot cannot be split.

## Fix
`switch_store` only divides a switch's memory among the workers. Once two holds have aborted for it, between 1 and 10 s apart, the switch lets a worker have half of what the others leave of `switch_store_total`,
until 10 s after the last such abort. The limit then comes down as the store empties, as any lowered limit does.

A hold ends when its link is half full, and the other half is for what arrives meanwhile. A loan brings no more traffic, so all that is lent now goes to the hold. That nearly doubles what fits, if `switch_store` is small beside the total:
the race's slot needed a total of over 2 MiB, and now moves with 1.5.

A slot that fills half of the total, less half of `switch_store`, in one hold still cannot move. Its packets must be kept somewhere for a round trip to the next hop, or be dropped, or overtake those before them, and the switch has no more memory.
A worker could keep them instead, but then the switch's copy would no longer make good a lost forward.

So where one hold's traffic exceeds the total, as in the test that is expected to fail, one of four things must give way: the operator's limit on memory, a packet, the order, or the move. Promise 5 says which:
at the buffer limit a move aborts and drops nothing. What lies between is kept for other workers, and for what arrives during an abort. To lend it would risk accepted packets for the sake of a move, and those rank higher.

One way is left, and has not been built. The source could copy each held packet to the destination before it lets go, and the switch could then forget it, since whichever of the two ends up the owner has it.
That is a new step in every move's protocol, and it only puts `move_buffer` in the place of this limit.

## Cost
For those seconds any worker's share, a dead one's too, can exceed `switch_store`. The total holds as before. A hold that is aborted during a loan has no more room to spare than any other. By default `switch_store` is already half of it, so nothing changes.

## Tests
In `crates/sim/tests/races/packets.rs`: `a_slot_moves_though_it_fills_half_a_store_in_every_hold` and `a_slot_moves_though_it_fills_a_third_of_all_that_a_switch_may_store_and_none_drops_a_packet`.
`a_slot_moves_though_it_fills_all_that_a_switch_may_store_in_every_hold` is expected to fail. It was not run on the shipped program.

## Known issue
If `limits.switch_store_total` is so small that one slot's traffic fills half of it, less half of `switch_store`, during a pause, that slot's moves abort as `buffer` for as long as the traffic lasts, and a drain cannot complete. No packet is lost. Raise the limit: the default is far above this.

## Review
An independent review flooded the slot with totals of 256 KiB to 64 MiB, and in two runs killed the destination in a hold. Nothing was dropped, no packet waited over 14 ms, and a move that did not fit aborted.
By reading, a worker that dies or stalls for a second while its link is over half full of held packets starts the loan too, and a link that stays over a quarter full keeps it up. The total bounds both.
