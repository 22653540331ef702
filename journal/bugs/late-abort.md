+++
status = "open"
severity = "low"
harm = "lost packets"
summary = "Until its upgrade is finalized, a tier that has kept a very small retransmit buffer from an old release can drop packets in a move."
breaks = ["B15"]
when = "A tier or a backup from before format 7 has a `limits.switch_store_total` of 512 KiB or less, which a file may no longer set, and is still in format 9. A slot of about 500 Mbit/s moves, and a datagram takes about a millisecond between its switch and its worker, which share a host."
effect = "The move aborts too late, and the switch drops packets: 156 in the worst run."
remedy = "Set `limits.switch_store_total` to 32 MiB or more, and `limits.switch_store` to 4 MiB or more."
+++

# late-abort: a hold's abort came too late for a small store, and the switch dropped packets

Mended for new tiers, by refusing a `limits.switch_store_total` of under 32 MiB, and a `limits.switch_store` of under 4 MiB. The drops needed a fifth of the total to arrive while one datagram crossed the host, which at that size takes over 50 Gbit/s in one slot. A tier that already runs with less keeps it, and the bug, until its upgrade:
`ferry upgrade finalize` refuses while the total is under 32 MiB, so no tier of format 10 has it (`nor_is_it_while_the_tier_has_a_retransmit_buffer_that_a_move_could_fill` in `crates/protocol/tests/rules/coordinator.rs`).
It was once counted as mended, with its test's buffer enlarged. With the old buffer, the moves at 0.9, 1.2, 1.4 and 1.6 ms drop 0, 0, 3 and 156 packets, and none is dropped without a move.
To raise such a tier's limits unasked was considered, and not built: a switch would take more memory than its operator allowed.

## How it showed
In the simulator, with a `switch_store` of 128 KiB, one flow of 65 MB/s and 500 µs or more between nodes. The first hold overfilled the store. Without a move nothing was dropped.

## Cause
A switch called for the abort once half of its store was full. The other half had to last for a round trip, whatever the traffic.

## Fix
While a worker has packets set aside, `switch_store` no longer limits its link, but only its share of `switch_store_total`. That alone left drops with totals of 256 and 384 KiB.
The same goes for a link that has taken packets over from another, until they are processed.

So a switch also calls for an abort, with or without a hold, while what is set aside and twice what is on its way come to three quarters of that share. A hold then ends with the next datagram.
That leaves out a saturated worker, since what is on its way to one is a queue, and it must be possible to drain it. No test has a saturated worker with so small a store.

On a ring nothing is on its way before the hold, so that gives no warning. So the switch also writes its call in the ring, in a word that was spare, and a worker reads it whenever it sets a packet aside. The format is unchanged.
With 256 KiB, a move now drops far less, and nothing up to 0.8 ms each way: see the [review](#review). With 1.6 ms it drops 125 packets, and from 1.8 ms that store drops packets without a move.
Presumably what is left is the wait for the datagram that wakes the worker, in which four fifths of the share then come. It was not traced.

## Cost
A worker's share can exceed `switch_store` while it has packets set aside or taken over, as an heir has too, even if it dies so, which leaves the others less of the total. By default `switch_store` is already half of that, so nothing changes.

If one round trip of a link's traffic is over three eighths of its share, the worker's holds abort as `buffer`, those of quiet slots too. By default that takes 192 MiB. See [heavy-slot](heavy-slot.md).

## Tests
Expected to fail: `nor_at_any_distance_in_a_tier_that_has_kept_a_small_buffer` in `crates/sim/tests/races/packets.rs`.

`a_hold_drops_nothing_though_its_abort_has_far_to_go` in `crates/sim/tests/races/packets.rs`. `nor_does_it_on_rings_if_a_round_trip_all_but_fills_the_workers_share` tests the call in the ring. `nor_if_the_datagram_that_wakes_the_worker_takes_as_long` now runs with the least buffers that are allowed. The refusal is `a_retransmit_buffer_too_small_for_a_move_is_refused_unless_the_tier_has_it_already` in `crates/wire/tests/config.rs`.
`nor_does_a_move_that_completes_while_its_abort_is_on_the_way` is beside them, and `a_worker_that_only_stalls_borrows_nothing`. All but the last count drops themselves, since the checker excuses them once half a store comes in a round trip. It was not run on the shipped program.

## Review
An independent review varied the distances, with and without rings. A move that completed before its abort arrived still dropped up to 40 packets with the default total, since the destination's link took over more than `switch_store`. That is mended.
None of 600 more moves, with round trips of 1.1 to 1.56 ms, then dropped any.
With 1.6 ms a round trip all but fills the 128 KiB, and that store drops a packet without a move. There, one move of 22 still dropped five more, which was not traced.
By reading, no link goes beyond its share, and with the default limits the early abort needs a share that dead workers have all but used up.

A second review found that the mend let a link borrow for what it had only taken back from its own ring. A stalled worker on the switch's host had 4 MB stored, with a `switch_store` of 128 KiB. That is mended, and 48 drains at other distances dropped nothing.
By reading, a link that borrows still takes no packet beyond half of what the others leave, so the total holds, and a neighbour has no less room than with the default limits.

A review of the call in the ring kept it, and found the bug wider than was said. It ran twelve seeds, each also without a move, which drops up to three packets. With 256 KiB, so many moves dropped more than that seed does anyway:

| each way | before | now | most dropped now |
| --- | --- | --- | --- |
| 0.5 or 0.6 ms | 0 | 0 | |
| 0.7 ms | 6 | 0 | |
| 0.8 ms | 8 | 0 | |
| 0.9 ms | 9 | 3 | 19 |
| 1.0 ms | 9 | 0 | |
| 1.2 ms | 9 | 4 | 22 |
| 1.4 ms | 9 | 8 | 69 |

With 384 KiB none did, and with 512 KiB one, at 1.4 ms, which dropped four packets and had dropped none before. Its test fails without it.
In 216 more drains, with two sizes of ring and with switches that crash or freeze in the flood, the slot always moved, and in as many tries wherever the run passed before too.
By reading, the word is written before each run is shown and read only with a run, a new ring begins as zeros, and a neighbour can do no more with it than with a datagram. It has no second copy, so a stray write of exactly 1 by the switch would abort the holds that take packets from that ring.
