+++
status = "mended"
+++

# full-link-blocks-drain: traffic that fills a slow link keeps an instance from draining

## How it showed
An instance's link to its next hop had 20 Mbit/s, and was offered 24. It got SIGTERM. After 15 s, 28 moves had aborted, and it still had every slot. The status blamed the round trip between the instances, though it also named the full link.
At 100 Mbit/s, offered 120, it drained in 102 ms.

## Cause
The fix of [release-before-sent](release-before-sent.md) aborted a hold whose marker was still on the host after 35 ms. A full link keeps 20 ms in the worker, and 64 KiB for each path in the kernel, which on a slow link is more than the rest.
A faster link has such a queue only until it is seen to be full. But a sender could keep it from being seen so, by pausing once a second (reasoned).

## Fix
That rule is gone. The source releases on time, and the destination [keeps back](unanswered-release.md) that one next hop's packets until the source's have left and arrived.
An instance does not exit while a destination waits for its packets, or those in its queue would be lost.

## Cost
That next hop's packets wait for the source's queue, and so do the source's exit and the slots' next move: 6 s at most.

## Tests
- `a_full_link_to_one_next_hop_blocks_no_move` and `a_source_does_not_exit_while_its_last_packets_are_still_on_its_host` in `crates/protocol/tests/rules/next_hops.rs`.
- In `make links`: `a_source_whose_own_link_is_full_is_drained_at_once_and_in_order` in `crates/ferry/tests/links.rs`.
- `full-link:drain` of `tools/promises` is the first reproduction.

## Review
An independent review read it, and took each of its rules out, which failed its test. `full-link:drain` and `full-link` held on the shipped program.
