+++
status = "mended"
+++

# egress-drops: a worker drops the tier's own bursts on a link that has room for them

## How it showed
On a link that loses nothing at rest, a move at 85% load lost up to 351 accepted packets, and a stall of a second at 30% load lost 2,800. The status blamed the link.

## Cause
A path's queue dropped whatever had waited 20 ms, though a hold alone gathers 30 ms of traffic, and the worker's own stall counted as waiting.

## Fix
A path drops only once its link is seen to be full: its queue has not shrunk at four looks running, 250 ms apart. One backlog can account for three at most.
Nor may all the worker's queues together have shrunk, since paths get equal parts of a link and a heavy one's queue grows while the light ones catch up.
The queues have a clock of their own, which stands still while the worker is stalled or has no lease. A wait of 5 s, or 256 MiB in all, also makes a link full.

## Cost
A link that really is full queues for about a second before it first drops. A worker may take 256 MiB for that. A link with under 1.6% of room counts as full.
A worker sees only its own queues, so a link that other workers' backlogs keep full for over a second is full to it (reasoned). Packets can now wait past a hold, hence [release-before-sent](release-before-sent.md).

## Tests
- `what_holds_have_gathered_is_not_dropped_by_a_link_with_room`, the four that follow it, `a_link_that_is_full_soon_keeps_a_short_queue_and_later_takes_bursts_again` and `a_queue_is_bounded_in_time_and_in_size` in `crates/node/src/driver/egress/tests.rs`.
- In `make links`: `what_a_move_has_held_is_not_dropped_by_a_link_with_room_to_spare` and the three that follow it in `crates/ferry/tests/links.rs`.

Run again, those lost nothing. Nor did the shipped program, checked from outside: in seven moves at 85% of 400 Mbit/s, and in a freeze of a second at 50% of 100 Mbit/s.

## Review
An independent review found that the longer queue [made a healthy next hop silent](backlog-silences-hop.md), which is mended. It only read the rest: the 256 MiB count payloads alone, and are shared,
so next hops whose queues fill them can have the longest queue dropped, though that be another's honest backlog.
