+++
status = "mended"
+++

# own-packets-dropped: a full link dropped the tier's own errors and health checks

## How it showed
In an independent test, a link of 10 Mbit/s to a next hop was offered 20. After an instance's death, 63 of 206 UDP clients got another port and never an error. So did 126 of 400 after `ferry flow kill`.
With the link to the backends full, all four healthy backends were listed as down, and a draining backend that acknowledged all that it got had 163 of 200 connections reset as unanswered. 2c715550 did the same.

## Cause
A worker dropped whatever had waited 20 ms for a full link, and acted as if its errors and checks had been sent.

## Fix
A datagram that has a packet of the tier's own is not dropped at a full link. While a link is known to be full, such packets share no bundle with those of flows, so the queue stays short.
And a backend's silence ends no connection while the worker has lately dropped packets at a full link, just as while the tier sheds.

Run again, no client was remapped untold. One backend [was still listed as down for a moment](checks-behind-queue.md).

## Cost
Those packets go ahead of flows' packets that would otherwise have fitted. If they alone are more than the link carries, they are dropped after 5 s.
While any of a worker's links is full, it resets no connection of a draining backend for being unanswered.

## Tests
- `a_full_link_drops_none_of_the_tiers_own_packets_and_still_keeps_its_queue_short` in `crates/node/src/driver/egress/tests.rs`
- `nor_while_a_full_link_may_be_dropping_what_it_was_to_answer` in `crates/flows/tests/slot/ending.rs`
- `if_those_alone_are_too_many_it_keeps_none_for_over_five_seconds` in `crates/node/src/driver/egress/tests.rs`
- `at_a_full_link_the_tiers_own_packets_share_no_bundle_with_those_of_flows` in `crates/protocol/src/next_hop/tests.rs`
