# full-link-blocks-drain: traffic that fills a slow link keeps an instance from draining

**Open.**

## How it showed
An instance's link to its next hop had 20 Mbit/s, and was offered 24. It got SIGTERM. After 15 s, 28 moves had aborted, and it still had every slot. The status blamed the round trip between the instances, though it also named the full link.
At 100 Mbit/s, offered 120, it drained in 102 ms.

## Cause
The fix of [release-before-sent](bug-release-before-sent.md) aborts a hold whose marker is still on the host after 35 ms. A full link keeps 20 ms in the worker, and 64 KiB for each path in the kernel, which on a slow link is more than the rest.
A faster link has such a queue only until it is seen to be full. But a sender could keep it from being seen so, by pausing once a second (reasoned).

## Fix
None was tried. To release all the same would reorder, and order comes first, though a drain that never ends costs the flows themselves.
The way to keep both is for the destination to keep back that one next hop's packets, as in [the attempt](attempts/unanswered-release.patch) at [unanswered-release](bug-unanswered-release.md).

## Cost
None, as nothing has changed.

## Tests
Expected to fail: `a_full_link_to_one_next_hop_blocks_no_move` in `crates/protocol/tests/rules/next_hops.rs`.

## Known issue
While an instance's own host has over 35 ms of packets queued for one next hop, the slots that use that next hop cannot move, so one tenant that fills a slow link (20 Mbit/s was enough) can hold up a drain or a rescale for as long as it likes. After SIGTERM, systemd kills the instance in five minutes, and all its flows end. If `ferry status` shows `full link` and moves keep aborting, limit that traffic before it reaches the tier, or lift the limit on the link, before you stop the instance.
