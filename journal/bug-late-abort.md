# late-abort: a hold's abort came too late for a small store, and the switch dropped packets

**Partly mended.**

## How it showed
In the simulator, with a `switch_store` of 128 KiB, one flow of 65 MB/s and 500 µs or more between nodes. The first hold overfilled the store. Without a move nothing was dropped.

## Cause
A switch called for the abort once half of its store was full. The other half had to last for a round trip, whatever the traffic.

## Fix
While a worker has packets set aside, `switch_store` no longer limits its link, but only its share of `switch_store_total`. That alone left drops with totals of 256 and 384 KiB.

So a switch also calls for an abort, with or without a hold, while what is set aside and twice what is on its way come to three quarters of that share. A hold then ends with the next datagram.
That leaves out a saturated worker, since what is on its way to one is a queue, and it must be possible to drain it. No test has a saturated worker with so small a store.

On a ring nothing is on its way before the hold, so that gives no warning, and the abort itself goes by datagram. To send it at a lower mark would only move the edge, and stop more slots from moving.
A worker that read the switch's call from the ring would need no round trip. That has not been built.

## Cost
A worker's share can exceed `switch_store` while it has packets set aside, even if it dies so, which leaves the others less of the total. By default `switch_store` is already half of that, so nothing changes.

If one round trip of a link's traffic is over three eighths of its share, the worker's holds abort as `buffer`, those of quiet slots too. By default that takes 192 MiB. See [heavy-slot](bug-heavy-slot.md).

## Tests
`a_hold_drops_nothing_though_its_abort_has_far_to_go` in `crates/sim/tests/races/packets.rs`. `nor_does_it_on_rings_if_a_round_trip_all_but_fills_the_workers_share` is expected to fail.
Both count drops themselves, since the checker excuses them once half a store comes in a round trip. It was not run on the shipped program.

## Known issue
If `limits.switch_store_total` is so small that a slot's traffic fills over a third of it in one round trip of a datagram to a worker on the switch's own host, a move can make that switch drop packets before its abort arrives. That was seen with 256 KiB, 65 MB/s and 1.6 ms. Raise the limit: the default is 4,096 times that.

## Review
None yet.
