# backlog-silences-hop: a worker's own backlog makes a healthy next hop silent, and its flows are reordered

**Partly mended.**

## How it showed
A route had two next hops and `health_check`. The link to one had 40 Mbit/s, and room to spare. After three freezes of 1.4 s nothing was lost, but 2,291 of 82,692 packets had been reordered.

## Cause
Since [egress-drops](bug-egress-drops.md) a backlog waits in the worker's queue, and markers wait behind it. After half a second their next hop counted as silent, so its slots took the other one, and overtook the queue.

## Fix
While a marker has waited in the worker's own queue for over 100 ms, no time counts against its next hop, unless markers are leaving that queue meanwhile. Each that does counts for one timeout, 100 ms at most,
so one lost echo ahead of a burst makes nobody silent. A full link drops what has waited 20 ms, so a next hop that fails ARP still falls silent.

## Cost
A next hop that dies just as a burst is queued for it is found later, by as long as the first marker takes to leave. A standing queue delays nothing, since markers leave it all the time.
A probe by another source port would not wait behind the burst. That was only reasoned.

## Tests
- `a_next_hop_is_not_silent_while_its_markers_wait_behind_the_workers_own_backlog` in `crates/protocol/tests/rules/next_hops.rs`.
- `but_it_is_once_they_have_left_that_backlog_and_get_no_answer` in `crates/protocol/tests/rules/next_hops.rs`.
- Expected to fail: `a_dead_next_hop_is_found_in_time_though_a_burst_is_ahead_of_its_first_marker` in `crates/protocol/tests/rules/next_hops.rs`.
- In `make links`: `a_backlog_sends_no_flow_to_another_next_hop` in `crates/ferry/tests/links.rs`.

The one in `make links` is the first reproduction. Run again, it lost and reordered nothing.

## Known issue
If a next hop dies just as an instance queues a long burst for it, as after a stall on a slow link, the instance notices only once that burst has left, which may take 5 s. With `health_check`, flows then leave it later than the promised 1.5 s, and their packets are lost meanwhile. Give the links to next hops room for bursts, and take a next hop that is known to be dead out of its route.

## Review
An independent review kept markers waiting 250 ms each for a dead next hop, in a scripted test, and it went unnoticed. A second one read the mend of that and ran its tests, and found nothing.
The [limit on repeats](bug-late-answer.md) also puts off finding a next hop silent, while a move has over 400 paths that do not answer (reasoned).
