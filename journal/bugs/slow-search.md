+++
status = "open"
severity = "low"
breaks = ["B14", "D34"]
harm = "delay"
summary = "With the default `mtu` on ordinary Ethernet, packets wait up to 380 ms while a switch finds the path MTU."
when = "The path from a switch to an instance is narrower than `mtu`, as ordinary Ethernet is with the default of 8900."
effect = "That instance's packets wait up to 380 ms, until the switch has found the path MTU."
remedy = "Set `mtu` to the narrowest path's."
+++

# slow-search: after one loss, a switch is slow to find that a path is narrow, and packets wait for seconds

This is not mended. The default `mtu` is more than ordinary Ethernet carries, so it is a bug, and no fault of the network. To start at 1,500 bytes and search upwards has not been tried.
`ferry status` reports it as a narrow path. [The race of the transports](../decisions/transport-race.md) has the argument.

Part of it is mended. The seconds are gone. It came with the fix of [jammed-link](jammed-link.md).

## How it showed
In the audit at 6604b81c, with seed 938839 and `--shared-hosts 2 --narrow`. A switch was killed and started again. It found its paths to one instance narrow within 0.3 s, but had not ended its search of those to another 7 s later.
Its packets for that one came through in bursts, after up to 4.4 s, with no fault on their path. 3,587 were late. 1,260 more count as lost: they were refused late, or were still waiting when the instance was frozen for long enough to be fenced.

## Cause
A *repair*, which is a resend that arrives, vouched for its size for a second. Meanwhile that size was not given up however many probes were lost, and no resend of that size had the path probed. Four things were wrong.

1. **A repair may have left in a run.** A node hands the kernel a large datagram and the shorter one after it in one piece, and a virtual link passes that whole, whatever its MTU. So most large datagrams were lost, and the few that got through kept the black hole in use, a second at a time.
2. **It may have been split.** A resend that was put together in the turn in which its size was given up arrived in pieces, and brought that size back. This needs no virtual link.
3. **A small repair slowed the search,** to one round in 100 ms, although it says nothing against a black hole.
4. **A true repair counted for its whole second,** though the path had narrowed since.

| | longest wait before | now |
| --- | --- | --- |
| model: a switch starts, and the path passes runs | 3.9 s | 86 ms |
| model: a path narrows, and passes runs | 5.3 s | 6 ms |
| the same with packets of 9,000 bytes | 6.5 s | 7 ms |
| model: a path narrows during a cut, and passes no runs | 911 ms | 15 ms |
| simulator: a path narrows after a small loss | 212 ms | under 50 ms |
| simulator: a path narrows after a large loss | 816 ms | under 50 ms |

The audit records no datagrams between nodes, so it is inferred that the first was its cause. The model's first row is its case, and only runs gave seconds there. On a veth pair with one end at 1,500 bytes, a lone datagram of 7,000 was dropped, and one of 8,000 in a run arrived.

## Fix
All in `fabric/discovery.rs`. The link only says when a repair was sent, and when one has failed.

1. A repair does not count if any of its path's resends or pieces may have left in a run, then or since.
2. It vouches for no more than the size in use.
3. Once a probe of the size in use is lost, a resend that no repair vouches for brings the next round at the search's full pace.
4. A repair stops counting when five tries at another have failed, one after the other.

Tried and left out, on the 144 full links below: with no repairs at all, 39 stay jammed. To trust a repair only up to what a probe has once shown mends the switch that starts, and leaves 2 s for a path that narrows. To give up after two or three failed tries jams three or four links more than five do.

What is left is the three rounds that it takes to give up a size. With 200 switches they are 64 to 128 ms apart, so that all the switches' probes do not jam the link. No fix was tried for that.

## Cost
Fewer repairs count, so a full link passes for narrow more often. Of 144 modelled links, each 3 s after a cut of 300 ms, 17 had not gained on their backlog, where 13 had not before. All are 70% used or more. These mixes are like those of [jammed-link](jammed-link.md), and not the same. The review found new jams at 65% too.
A turn that resends or splits looks up the path of each of its datagrams, and a split bundle takes one more allocation. Speed was not measured.

## Tests
- In `crates/protocol/tests/rules/bottleneck.rs`: `a_black_hole_is_soon_found_though_runs_of_large_datagrams_cross_it`, `so_is_one_that_runs_of_pieces_cross`, `so_is_one_that_a_switch_meets_as_it_starts` and `so_is_one_that_a_large_retransmit_crosses_in_pieces`.
- In `crates/sim/tests/races/paths.rs`: `nor_does_one_that_has_just_lost_a_small_packet` and `nor_does_one_that_has_just_lost_a_large_packet`.
- Expected to fail: `so_is_one_in_a_tier_of_two_hundred_switches` and `so_is_one_on_a_far_path_with_a_short_queue` in `crates/protocol/tests/rules/bottleneck.rs`.

The far path's test runs 16 seeds, since only some show the bug. Of 40, 17 wait 50 ms or more, and up to 237. Before changes 8 and 9 of [jammed-link](jammed-link.md), 19 did, and up to 268.

Each of the four parts has a test that fails without it. In 1,200 more runs of the model with three switches, no packet waited 40 ms.

The audit ran twice more with the same seed and options, first without the second part of the fix and then with all of it. Both passed, and their longest delays with no fault in the way were 27 and 29 ms. A seed does not repeat an audit's timing, so that is weaker evidence than the model's.

## Known issue
If the path from a switch to an instance is narrower than `mtu`, that instance's packets wait until the switch has found that out. With 200 switches that takes up to 380 ms in a model. With three it takes under 40 ms on a near path that loses nothing else, 110 if the first probes are lost, and up to 350 with a round trip of 10 ms and a short queue. They are lost only if the instance dies meanwhile. Set `mtu` no higher than the narrowest path between nodes.

## Review
An independent review found that **the fix should land: the old bug was worse.** It ran the model with the four parts on and off, on 263 full links and 48 narrow paths, once each. It ran no real processes, and changed no product code.

- **A full link passes for narrow more often,** often two to four times as often. With 3 or 30 switches every link still caught up. With 200, some on 20 Mbit/s or with a queue of 6 KB now stay jammed that did not, from 65% used. At 60% on 20 Mbit/s they catch up, but more slowly. Two with a queue of 6 KB now catch up that did not. That has since been eased: see [jammed-link](jammed-link.md).
- **No narrow path held packets for long.** Paths of 1,280 to 8,899 bytes narrowed, widened and narrowed again, with and without runs, with 2% loss, and with a round trip of 10 ms and a queue of 32 KB. The longest wait fell from 2.9 s to 352 ms. That, and 56 ms with 2% loss, are more than the Known issue said, so it is corrected and has another test. With loss, a search has often not ended after 3 s, as before, and `ferry status` does not name the path until it has.
- **A path that widens** was back at its full size within 10 s, but for some with the queue of 32 KB, which were still searching, as they were before. No packet waited over 10 ms meanwhile.
- **The tests hold.** All six fail with the four parts off, and each part has one that fails without it alone. No old test is less strict: one lost its mark, and the model's new options are off for the old ones.

The old bug held packets for seconds on a fast, idle link, with three switches, and most likely failed an audit. The new jams were seen only with 200 switches on a link that is very slow or queues four packets, where slightly more traffic jammed it already. But they last as long as the traffic does, and some stay open.

Both before and after, two links of 10 Gbit/s with a queue of 32 KB jammed at 20%. The model empties a queue once in 100 µs, so for it they were 80% used, and they are not counted as a finding.

## The conditions in full
If the path from a switch to an instance is narrower than `mtu`, that instance's packets wait until the switch has found that out. With 200 switches that takes up to 380 ms in a model. With three it takes under 40 ms on a near path that loses nothing else, 110 if the first probes are lost, and up to 350 with a round trip of 10 ms and a short queue. They are lost only if the instance dies meanwhile. Set `mtu` no higher than the narrowest path between nodes.
