+++
status = "mended"
+++

# ring-spill: one stall leaves a busy worker on datagrams, and shedding for good

## How it showed
A worker that carried 2.75 million packets a second on rings was frozen for 300 ms. It then shed 1.5 to 3.7 million, until its traffic fell.

## Cause
A full ring spilled to UDP, which costs the worker more, so that it was now truly overloaded. Shedding held the queue at 60 ms, and the link went back to its ring only under 4 ms.

## Fix
A worker that is behind keeps its rings, and the rest waits in the store. A link that has spilled sends it nothing new, and goes back once 12 ms of its traffic is left on the way. Those go into the ring too.

That needed two more rules. The worker served rings by what it could see in them, so with several full, the busiest link bore the whole queue: a full ring now says how much waits behind it.
And a link that came back to its ring queued all over again, for 80 ms in seed 1000001940000394: it now keeps its place.

What did not work:
- Waiting for every datagram to be acknowledged, with neither rule. Seed 1000001962000945 then filled a store. By reading, either the busiest link bore the whole queue, or the worker ran out of work and could
  not be shed for in the next 100 ms. Which it was is not known: both are gone, and the seed passes.
- Going back at once. The switch counts a copy in the ring as queued though its datagram has been processed, so a shrinking queue seemed to grow.
- Estimating what waits from the packets in the ring. With a small ring that swings, and starved the others for 80 ms (seed 1000001940000872).

## Cost
A ring's header has one more word, which is stored with each batch. A switch looks at a full ring every 200 µs. Neither was measured.

## Tests
`a_link_keeps_to_its_ring_though_its_queue_does_not_fit` and `full_rings_are_served_in_the_order_that_their_packets_came` in `crates/sim/tests/races/overload/stalls.rs`. `packets_that_wait_for_room_in_a_ring_outlast_a_freeze_in_a_move` is there too. That a link keeps its place has only seeds.
The first reproduction wants eight idle cores, and was not run again as it was. At 1.5 million a second on four cores of a busy machine, two runs shed nothing and caught up. Before, the worker never did, and packets waited 1.4 s.

## Review
192 races froze or killed a source, a destination or a switch at four moments of a move, with rings of 2 and 16 KiB. None hung or reordered, and only a dead worker's store of 1 MiB filled.
A switch that keeps lying about what waits raised an overload's delay from 67 to 104 ms. The shipped program was not stalled on rings again.
