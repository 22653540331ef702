# late-abort: a hold's abort came too late for a small store, and the switch dropped packets

**Partly mended.**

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
With 256 KiB, a move now drops nothing with 0.4 to 1.4 ms each way, where it did from 0.8. With 1.6 ms it drops 125 packets, and from 1.8 ms that store drops packets without a move.
Presumably what is left is the wait for the datagram that wakes the worker, in which four fifths of the share then come. It was not traced.

## Cost
A worker's share can exceed `switch_store` while it has packets set aside or taken over, as an heir has too, even if it dies so, which leaves the others less of the total. By default `switch_store` is already half of that, so nothing changes.

If one round trip of a link's traffic is over three eighths of its share, the worker's holds abort as `buffer`, those of quiet slots too. By default that takes 192 MiB. See [heavy-slot](bug-heavy-slot.md).

## Tests
`a_hold_drops_nothing_though_its_abort_has_far_to_go` in `crates/sim/tests/races/packets.rs`. `nor_does_it_on_rings_if_a_round_trip_all_but_fills_the_workers_share` tests the call in the ring. `nor_if_the_datagram_that_wakes_the_worker_takes_as_long` is expected to fail.
`nor_does_a_move_that_completes_while_its_abort_is_on_the_way` is beside them, and `a_worker_that_only_stalls_borrows_nothing`. All but the last count drops themselves, since the checker excuses them once half a store comes in a round trip. It was not run on the shipped program.

## Known issue
If `limits.switch_store_total` is so small that a slot's traffic fills over a third of it while one datagram goes to a worker on the switch's own host, a move can make that switch drop packets. That was seen with 256 KiB, 65 MB/s and 1.6 ms each way. Raise the limit: the default is 4,096 times that.

## Review
An independent review varied the distances, with and without rings. A move that completed before its abort arrived still dropped up to 40 packets with the default total, since the destination's link took over more than `switch_store`. That is mended.
None of 600 more moves, with round trips of 1.1 to 1.56 ms, then dropped any.
With 1.6 ms a round trip all but fills the 128 KiB, and that store drops a packet without a move. There, one move of 22 still dropped five more, which was not traced.
By reading, no link goes beyond its share, and with the default limits the early abort needs a share that dead workers have all but used up.

A second review found that the mend let a link borrow for what it had only taken back from its own ring. A stalled worker on the switch's host had 4 MB stored, with a `switch_store` of 128 KiB. That is mended, and 48 drains at other distances dropped nothing.
By reading, a link that borrows still takes no packet beyond half of what the others leave, so the total holds, and a neighbour has no less room than with the default limits.
