# release-before-sent: a source releases while its last packets are still on its own host

**Partly mended.**

## How it showed
An instance whose own link was full, at 20 Mbit/s, was drained. About 100 packets were reordered at a next hop that was near and answered at once.

## Cause
The wait for a marker began when it was given to the driver. It could then spend 100 ms in the worker's queue and the kernel's.

## Fix
The driver says which markers are still in its queue or the kernel's (`SIOCOUTQ`). No release goes while one is, and the hold aborts at 35 ms. What a full link drops does not count as having left the kernel.
The kernel's queue does not count for a silent next hop, or one that fails ARP would block every move.

So the bug is left for a next hop that forwards and answers no echo. The same drain towards one reordered 126 of 35,796 packets. To count a kernel's queue that is seen to move might mend that, and was not tried.

## Cost
A slot does not move for as long as its link's queue is over 35 ms long. So traffic that fills a slow link [can hold up a drain](bug-full-link-blocks-drain.md): order comes first. A worker wakes each millisecond while a marker is on its host.

## Tests
- `a_source_resumes_if_its_last_packets_are_still_on_its_own_host` in `crates/protocol/tests/rules/next_hops.rs`.
- `a_marker_is_reported_until_it_has_left_the_queue_and_the_kernel` and `what_a_full_link_drops_does_not_count_as_having_left_the_kernel` in `crates/node/src/driver/egress/tests.rs`.
- In `make links`: `a_source_does_not_release_while_its_last_packets_are_still_on_its_own_host` in `crates/ferry/tests/links.rs`.
- Expected to fail: `so_it_does_if_their_next_hop_is_silent` in `crates/protocol/tests/rules/next_hops.rs`.

The one in `make links` is the first reproduction. Run again, it reordered none of 3,203 packets. The drain aborted four times, and completed as the traffic ended.

## Known issue
A move can reorder packets for a next hop that answers no echo, if the link to it from the old instance's host is slow and full. The operation then says that the move went unconfirmed, and names the next hop. Let every next hop answer ICMP echoes.

## Review
An independent review sent SIGTERM to an instance behind a full link. Towards a next hop that answers, nothing was reordered, but at 20 Mbit/s the drain never ended. A silent one was reordered. One that fails ARP aborted none of 12 moves.
