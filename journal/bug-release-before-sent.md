# release-before-sent: a source releases while its last packets are still on its own host

**Mended.**

## How it showed
An instance whose own link was full, at 20 Mbit/s, was drained. About 100 packets were reordered at a next hop that was near and answered at once.

## Cause
The wait for a marker began when it was given to the driver. It could then spend 100 ms in the worker's queue and the kernel's.

## Fix
The driver says which markers are still in its queue or the kernel's (`SIOCOUTQ`). No release goes while one is, and the hold aborts at 35 ms. What a full link drops does not count as having left the kernel.
The kernel's queue does not count for a silent next hop, or one that fails ARP would block every move.

## Cost
A slot does not move for as long as its link's queue is over 35 ms long. So traffic that fills a slow link can hold up a drain: order comes first. A worker wakes each millisecond while a marker is on its host.

## Tests
- `a_source_resumes_if_its_last_packets_are_still_on_its_own_host` in `crates/protocol/tests/rules/next_hops.rs`.
- `a_marker_is_reported_until_it_has_left_the_queue_and_the_kernel` and `what_a_full_link_drops_does_not_count_as_having_left_the_kernel` in `crates/node/src/driver/egress/tests.rs`.
- In `make links`: `a_source_does_not_release_while_its_last_packets_are_still_on_its_own_host` in `crates/ferry/tests/links.rs`.

That is the first reproduction. Run again, it reordered none of 3,203 packets. The drain aborted four times, and completed as the traffic ended.
