+++
status = "mended"
+++

# backlog-silences-hop: a worker's own backlog makes a healthy next hop silent, and its flows are reordered

## How it showed
A route had two next hops and `health_check`. The link to one had 40 Mbit/s, and room to spare. After three freezes of 1.4 s nothing was lost, but 2,291 of 82,692 packets had been reordered.

## Cause
Since [egress-drops](egress-drops.md) a backlog waits in the worker's queue, and markers wait behind it. After half a second their next hop counted as silent, so its slots took the other one, and overtook the queue.

## Fix
While a marker has waited in the worker's own queue for over 100 ms, no time counts against its next hop, unless markers are leaving that queue meanwhile. Each that does counts for one timeout, 100 ms at most,
so one lost echo ahead of a burst makes nobody silent. A full link drops what has waited 20 ms, so a next hop that fails ARP still falls silent.

That hid a next hop which died just as a burst was queued for it, for up to 5 s. So a probe that has waited 50 ms gets *scouts*: markers from the same source port, by a socket and a queue of their own. Each that leaves the host
counts for one timeout. The first answer ends them until the next probe, so a next hop that rations its echoes is asked for no more answers than before. A scout overtakes packets, so no move takes its answer for their arrival.

## Cost
A next hop that has had a backlog takes one more socket. A scout still waits in the device's queue, behind up to 64 KiB of each busy path, and a death is found later by that much: 13 ms a path at 40 Mbit/s (reasoned).
A marker that is held up is repeated every 50 ms at most. What was queued for a next hop before it was found dead is lost, as what was sent to it is.

## Tests
- `a_next_hop_is_not_silent_while_its_barrier_pings_wait_behind_the_workers_own_backlog` in `crates/protocol/tests/rules/next_hops.rs`.
- `but_it_is_once_they_have_left_that_backlog_and_get_no_answer` in `crates/protocol/tests/rules/next_hops.rs`.
- `a_dead_next_hop_is_found_in_time_though_a_burst_is_ahead_of_its_first_barrier_ping` in `crates/protocol/tests/rules/next_hops.rs`.
- `a_liveness_probe_that_passes_the_burst_finds_a_dead_next_hop` in `crates/protocol/tests/rules/next_hops.rs`.
- `a_next_hop_that_answers_one_liveness_probe_a_second_is_not_silent_behind_a_burst` in `crates/protocol/tests/rules/next_hops.rs`.
- `nor_is_one_whose_liveness_probes_wait_in_the_kernel` in `crates/protocol/tests/rules/next_hops.rs`.
- In `make links`: `a_backlog_sends_no_flow_to_another_next_hop` in `crates/ferry/tests/links.rs`.

The one in `make links` is the first reproduction. Run again, it lost and reordered nothing.
The first test now keeps the scouts on the host too, since a next hop that leaves those unanswered is rightly silent. No test kills a next hop behind a burst on a real link.

## Review
An independent review kept markers waiting 250 ms each for a dead next hop, in a scripted test, and it went unnoticed. A second one read the mend of that and ran its tests, and found nothing. Neither saw the scouts.
A third read the scouts and ran the scripted tests, with no real link. It found no way for a scout's answer to release a move, or for one that is still on the host to count against a next hop.
It agrees with the change to the first test. Scouts had made the second pass whatever became of its markers, so that now runs with the scouts held too.
A worker that has no descriptor left for a scout sends it by its first port's shared socket, where it may wait behind the packets of other paths that have none (reasoned). The death is then found later, and no live next hop is taken for dead.
The [limit on repeats](late-answer.md) also puts off finding a next hop silent, while a move has over 400 paths that do not answer (reasoned).
