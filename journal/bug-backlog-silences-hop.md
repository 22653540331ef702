# backlog-silences-hop: a worker's own backlog makes a healthy next hop silent, and its flows are reordered

**Mended.**

## How it showed
A route had two next hops and `health_check`. The link to one had 40 Mbit/s, and room to spare. After three freezes of 1.4 s nothing was lost, but 2,291 of 82,692 packets had been reordered.

## Cause
Since [egress-drops](bug-egress-drops.md) a backlog waits in the worker's queue, and markers wait behind it. After half a second their next hop counted as silent, so its slots took the other one, and overtook the queue.

## Fix
While a marker has waited in the worker's own queue for over 100 ms, no time counts against its next hop. A full link drops what has waited 20 ms, so a next hop that fails ARP still falls silent.

## Cost
A next hop that dies behind a backlog is found later, by as long as the queue stays over 100 ms (reasoned).

## Tests
- `a_next_hop_is_not_silent_while_its_markers_wait_behind_the_workers_own_backlog` in `crates/protocol/tests/rules/next_hops.rs`.
- In `make links`: `a_backlog_sends_no_flow_to_another_next_hop` in `crates/ferry/tests/links.rs`.

That is the first reproduction. Run again, it lost and reordered nothing.
