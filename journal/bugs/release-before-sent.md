+++
status = "mended"
+++

# release-before-sent: a source releases while its last packets are still on its own host

## How it showed
An instance whose own link was full, at 20 Mbit/s, was drained. About 100 packets were reordered at a next hop that was near and answered at once.

## Cause
The wait for a marker began when it was given to the driver. It could then spend 100 ms in the worker's queue and the kernel's.

## Fix
The driver says which markers are still in its queue or the kernel's (`SIOCOUTQ`). What a full link drops does not count as having left the kernel. While a marker is there, the destination
[keeps back](unanswered-release.md) the slots' packets for its next hop, whether that answers echoes or not. The wait for an answer counts from when it has left.

At first the hold was aborted instead. That [let a full link block a drain](full-link-blocks-drain.md), and could not cover a silent next hop.

## Cost
A worker wakes each millisecond while a marker is on its host. The kernel keeps what is for a dead next hop for 3 s while it asks for its address, and the slots' next move and the source's exit wait for that (reasoned).
A link that keeps a packet for over 6 s is a path that has [stalled for too long](unanswered-release.md).

## Tests
- `a_destination_keeps_back_while_the_sources_last_packets_are_still_on_its_host` in `crates/protocol/tests/rules/next_hops.rs`.
- `a_barrier_ping_is_reported_until_it_has_left_the_queue_and_the_kernel` and `what_a_full_link_drops_does_not_count_as_having_left_the_kernel` in `crates/node/src/driver/egress/tests.rs`.
- In `make links`, the first reproductions: `a_source_whose_own_link_is_full_is_drained_at_once_and_in_order` and `so_it_is_if_its_next_hop_answers_no_echo` in `crates/ferry/tests/links.rs`.

## Review
An independent review of the first fix found that a silent next hop was still reordered, and that the drain never ended. A second one read the new fix, and found that its tests fail without it. What it found wrong is [in the keeping back](unanswered-release.md).
If the source dies while its marker is on its host, the destination [waits the whole 6 s](late-answer.md) (reasoned).
