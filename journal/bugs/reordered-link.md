+++
status = "requirement"
severity = "medium"
breaks = ["D33"]
harm = "outage"
summary = "If the network between nodes reorders datagrams by tens of milliseconds, packets wait ever longer and are then dropped."
when = "The network between nodes reorders datagrams by tens of milliseconds."
effect = "Packets wait longer and longer, and are dropped once the retransmit buffer is full."
remedy = "Have the network choose paths by flow."
+++

# reordered-link: a network that reorders choked a busy link

This is not mended. It is now [a requirement of the network](../../docs/design/link.md#what-the-network-must-provide): paths that are chosen by flow. `ferry status` reports it as a network that reorders. [The race of the transports](../decisions/transport-race.md) has the argument.

Part of it is mended. A datagram that is over 25 ms late is still sent again, and far later ones still slow a link. The bug came with the fix of [jammed-link](jammed-link.md).

## How it showed
In 1 of 1,000 [wider seeds](../decisions/simulator.md#wider-seeds) with many switches, a small store filled with no fault on the packets' path. In a race, one switch carried 100 Mbit/s for half a second, on a path whose datagrams take 125 to 500 µs and overtake each other.
Packets waited up to 1.0 s in a tier of 40 switches, and 1.6 s in one of 200. With nothing overtaken, they waited under 2 ms.
A small tier only needed more traffic: at 250 Mbit/s, one switch of 3 got a third of its packets through.

## Cause
A worker reported every gap in the marks at once, though the datagram might only be late. The switch took that for loss and halved its window, down to its part of 48 KiB, which in a large tier is one datagram for each round trip.

With that mended, a full link with 2 ms of jitter still did not catch up, unless its way back kept order. An ack that overtook another echoed the marks of bundles that it did not name, and the switch sent those again.

## Fix
One rule at both ends (`gaps.rs`): a gap is taken for a loss once it has been open for twice as long as gaps have lately taken to fill. The wait is 25 ms at most, and halves every second.
Until then a worker neither reports the gap nor echoes a mark beyond it, and a switch does not resend what an overtaken ack may name. On a path that keeps order no gap ever fills, so nothing waits. The format is unchanged.

The model of jammed-link was written anew, since its six links were not recorded: 20 Mbit/s with a queue of 64 KB, 100 with 6, 32 and 150, and 1,000 with 32 and 150. Of its 144 mixes, so many gain on their backlog:

| path | before | after |
| --- | --- | --- |
| keeps order | 127 | 127, with the same backlogs and resends in every mix |
| up to 0.4 ms of jitter each way | 107 | 122 |

With that jitter, five mixes gained before and do not now. Each has packets of 64 KB or a queue of 6 KB, and so is of a kind that jammed-link leaves open. The worst has 3 switches, 100 Mbit/s and both: its backlog of 53 packets fell to 4, and now grows to 125.

A datagram that comes after it was reported missing is now echoed by its own mark, in an ack that names nothing. The switch gives back what that gap cost its window, and sets later losses against it, up to a quarter of the largest window. The format is unchanged.
With one switch of 40 at 100 Mbit/s and three datagrams in ten late, the slowest packet of each of 24 seeds took:

| up to so late | before | now |
| --- | --- | --- |
| 10 ms | 10 to 88 ms | 10 ms |
| 20 ms | 20 to 603 ms | 20 to 24 ms |
| 30 ms | 0.3 to 3.9 s | 30 to 43 ms |
| 40 ms | 4.9 s | 40 to 98 ms |
| 60 ms | | 62 to 114 ms |
| 100 ms | | 188 to 703 ms |

That still failed with 100 ms or more, because the switch remembered only its last 128 gaps, and had forgotten a gap by the time it filled. It now keeps 4,096. In five seeds each:

| up to so late | before | now |
| --- | --- | --- |
| 100 ms | 340 to 715 ms | 117 to 251 ms |
| 150 ms | 0.6 to 1.2 s | 186 to 307 ms |
| 300 ms | | 433 to 738 ms |
| 600 ms | | 1.2 to 1.5 s |

## Cost
A link that has lost many datagrams keeps up to 128 KiB of gaps.
For some seconds after a path has reordered, a real loss on it is made good up to 25 ms later, and a full queue is noticed as much later. One that is over 25 ms late is sent again, draws one more ack, and may excuse a real loss.
A late datagram draws an ack at once. A switch remembers the echoes of each link's last 25 ms. Speed was not measured.

## Tests
`a_link_whose_datagrams_overtake_each_other_carries_its_traffic` in `crates/sim/tests/races/packets.rs` is the first reproduction.

In `crates/protocol/tests/rules/bottleneck.rs`, with 3, 40 and 200 switches and up to 10 ms of jitter: `so_does_one_that_reorders_whether_or_not_it_loses_any` and `a_full_link_that_reorders_gains_on_its_backlog`.
The rule itself is scripted in `once_a_datagram_has_been_late_a_gap_is_given_twice_as_long_before_it_is_reported_or_passed` in `crates/protocol/tests/rules/packets.rs`. No real processes were run on a path that reorders.

The echo of a late datagram has `so_does_one_whose_datagrams_are_overtaken_by_over_25_ms` and `so_does_one_whose_datagrams_are_overtaken_by_up_to_150_ms` in `crates/sim/tests/races/packets.rs`.
Expected to fail: `so_does_a_lightly_used_one_with_up_to_40_ms` in `crates/protocol/tests/rules/bottleneck.rs`. With 30 ms the test before it passes.

## Known issue
If the network between a switch and an instance often lets datagrams be overtaken by 100 ms or more, a busy link's packets wait up to two and a half times as long as that. If every datagram is up to 40 ms late, even a link that is a fifth used, with three switches, falls ever further behind, and packets are dropped once a switch's store fills. For some seconds after any reordering, a real loss on that link is also made good up to 25 ms later, which can take a move's pause past 50 ms. Have that network choose paths by flow.

## Review
A review of the echo of a late datagram found that a change made with it did harm. A loss then cut the window to what was on its way, which on a nearly idle link took it from 1 MiB to 2.7 KB.
Datagrams up to 10 ms late then delayed a packet by 309 ms, and those up to 20 ms late by 845, in a seed that had taken 10 and 20. That cut is undone: `so_does_one_that_begins_to_reorder_while_it_is_nearly_idle`.
In the model of jammed-link with up to 40 ms of jitter each way, 3 switches on 100 Mbit/s at 50% do not catch up after a cut: in 4 s the backlog grows two to four times, where it grew seven times. With 10 ms they do.
Reasoned, and not shown: if the report of a gap is itself overtaken by the echo of its late datagram, the window is not given back.

An independent review broke the fix once. Soon after a link had reordered, a switch's wait for overtaken acks kept it from the resend of [lost-forward](lost-forward.md), and a packet took up to 55 ms.
That resend now waits for no such ack: `so_is_one_that_is_lost_soon_after_its_link_has_reordered` in `crates/sim/tests/races/delays.rs`. A second loss, on the link itself, still holds the worker's echo back for up to 25 ms.

By reading, the wait cannot stick: only a datagram that really is late renews it, and a resend has a new mark.

With the fix, seed 1900000804 took another course and lost a packet. That was an older bug, [heir-straggler](heir-straggler.md).

The review accepted two changes to tests. The bound in `so_does_one_that_reorders_whether_or_not_it_loses_any` is 50 ms of traffic, which is the promise, and not 500 packets: one mix of 15 has 519 waiting, which is 22 ms, and the rest 315 or fewer.
With this fix alone, the three seeds of `seeds_whose_faults_leave_a_long_backlog_pass` passed, and two others failed that had passed before. With the fixes that were made beside it, those two pass and 1955000179 fails again. The test has all five. Whether such seeds fail more often with it was not measured.

Another review read the change to the resend, and found no fault: it touches only a bundle whose mark has been echoed, sends it once more at most, and sets no wake-up in the past. To move three seeds among those that must pass loses no strictness.
It also tried the limit of 25 ms, with one switch of 40 at 100 Mbit/s and three datagrams in ten late. With up to 10, 20, 30 and 40 ms of lateness, the slowest packet took 10 ms, 71 ms, 569 ms and 4.9 s, which was until the reordering ended.
So the bug is only partly mended. A longer wait was not tried: it would put off the repair of every real loss by as much. The pause of over 50 ms after a second loss is reasoned.

A review of the 4,096 gaps kept them: their test fails with 128. It found that 40 ms of jitter each way needs no cut. On 100 Mbit/s at 20%, a fifth of four seconds' packets still wait, and more later, with 128 gaps as with 4,096. With 30 ms a half-used link keeps up. No fix was tried.

## The conditions in full
If the network between a switch and an instance often lets datagrams be overtaken by 100 ms or more, a busy link's packets wait up to two and a half times as long as that. If every datagram is up to 40 ms late, even a link that is a fifth used, with three switches, falls ever further behind, and packets are dropped once a switch's store fills. For some seconds after any reordering, a real loss on that link is also made good up to 25 ms later, which can take a move's pause past 50 ms. Have that network choose paths by flow.
