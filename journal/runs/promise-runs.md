# Runs of the check of the promises

[The promises](../../tools/promises/README.md) has the latest result of each. `tools/promises/run --record` adds a line here.

## Every run

Every run that was recorded, the failed ones too:

<!-- runs -->

| commit | cases | those that did not hold |
| --- | --- | --- |
| b054766 | 127 | `empty-tier-refuses`, `far-path:past-the-deadline`, `forged-handshake`, `nat-log`, `shared-core`, `statuses`, `strays`, `switches`, `switches:late-hop`, `switches:small-buffer`, `upgrade`, `woken-owner:in-a-call` |
| 069545a | 158 | `audit:mixed`, `audit:rings`, `empty-tier-refuses`, `evening`, `far-path:past-the-deadline`, `flood:udp`, `full-link:drain`, `full-link:queue`, `gateway`, `jam:busy`, `jam:slow`, `late-switch:alone`, `leaderless-switch`, `linux:forgotten-both-deaf`, `listener:dns`, `listener:ntp`, `orphans`, `orphans:balanced`, `overload`, `shared-core`, `silent-switch:death`, `silent-switch:ports`, `silent-switch:room`, `sizes:long`, `stalled-path`, `strays`, `switches`, `switches:late-hop`, `switches:small-buffer`, `upgrade:by-restarts`, `woken-owner:in-a-call` |
| fea032f | 161 | `empty-tier-refuses`, `far-path:past-the-deadline`, `full-link:queue`, `jam:busy`, `jam:slow`, `late-switch:alone`, `leaderless-switch`, `listener:dns`, `listener:ntp`, `orphans`, `orphans:balanced`, `overload`, `shared-core`, `silent-switch:death`, `silent-switch:ports`, `silent-switch:room`, `sizes:long`, `stalled-path`, `switches`, `switches:late-hop`, `switches:small-buffer`, `upgrade:by-restarts` |
| 6604b81c | 163 | `audit:mixed`, `audit:rings`, `audit:udp`, `empty-tier-refuses`, `flood:udp`, `full-link:queue`, `kept-udp`, `leaderless-switch`, `overload`, `shared-core`, `switches`, `switches:late-hop`, `switches:small-buffer`, `upgrade:by-restarts` |
| 950b9b53 | 163 | `audit:mixed`, `audit:rings`, `audit:udp`, `empty-tier-refuses`, `full-link:drain`, `full-link:queue`, `kept-udp`, `leaderless-switch`, `overload`, `shared-core`, `slow-hop:uneven`, `switches`, `switches:late-hop`, `upgrade:by-restarts` |
| 3545aa52 | 163 | `audit:mixed`, `audit:rings`, `audit:udp`, `empty-tier-refuses`, `evening`, `flood:udp`, `full-link:drain`, `full-link:queue`, `kept-udp`, `leaderless-switch`, `overload`, `shared-core`, `switches`, `switches:late-hop`, `upgrade:by-restarts` |
| c11fecbb | 163 | `audit:mixed`, `empty-tier-refuses`, `flood:udp`, `full-link:drain`, `full-link:queue`, `kept-udp`, `leaderless-switch`, `overload`, `shared-core`, `switches`, `switches:late-hop`, `switches:small-buffer`, `upgrade:by-restarts` |
| 6c20f9a1 | 163 | `audit:mixed`, `audit:udp`, `empty-tier-refuses`, `flood:udp`, `full-link:queue`, `kept-udp`, `leaderless-switch`, `overload`, `shared-core`, `switches`, `switches:late-hop`, `switches:small-buffer`, `upgrade:by-restarts` |
| 9109b9fe | 163 | `audit:mixed`, `audit:rings`, `audit:udp`, `empty-tier-refuses`, `evening`, `flood:syns`, `flood:udp`, `full-link`, `full-link:drain`, `full-link:queue`, `kept-udp`, `leaderless-switch`, `many-hops:two`, `overload`, `shared-core`, `slow-hop:mute`, `switches`, `switches:late-hop`, `switches:small-buffer`, `upgrade:by-restarts` |
| 21363723 | 168 | `empty-tier-refuses`, `full-link:queue`, `kept-udp`, `leaderless-switch`, `overload`, `shared-core`, `switches:late-hop`, `switches:small-buffer`, `upgrade:by-restarts` |
| 596020bf | 168 | `audit:mixed`, `dead-hop`, `empty-tier-refuses`, `flood:syns`, `flood:udp`, `full-link:queue`, `kept-udp`, `leaderless-switch`, `overload`, `shared-core`, `switches`, `switches:late-hop`, `switches:small-buffer`, `upgrade:by-restarts`, `viewer` |
| a2a8ebea | 168 | `audit:mixed`, `audit:rings`, `audit:udp`, `busy-link:late-hop`, `dead-hop`, `empty-tier-refuses`, `flood:syns`, `flood:udp`, `full-link`, `full-link:queue`, `kept-udp`, `leaderless-switch`, `many-hops:two`, `overload`, `shared-core`, `switches`, `switches:late-hop`, `switches:small-buffer`, `upgrade:by-restarts` |
| a841be38 | 168 | `audit:mixed`, `audit:rings`, `audit:udp`, `empty-tier-refuses`, `flood:syns`, `flood:udp`, `full-link:queue`, `kept-udp`, `leaderless-switch`, `overload`, `shared-core`, `switches`, `switches:late-hop`, `switches:small-buffer`, `upgrade:by-restarts` |
| 3f87e58f | 168 | `audit:mixed`, `audit:rings`, `audit:udp`, `empty-tier-refuses`, `flood:udp`, `full-link:queue`, `kept-udp`, `leaderless-switch`, `many-hops:two`, `overload`, `shared-core`, `switches`, `switches:late-hop`, `switches:small-buffer`, `upgrade:by-restarts` |
| 2d9b32af | 191 | `audit:mixed`, `audit:rings`, `empty-tier-refuses`, `fleet:rack-rounds`, `fleet:rack`, `fleet:roll`, `flood:scan`, `flood:syns`, `flood:udp`, `full-link:queue`, `kept-udp`, `many-hops`, `many-hops:two`, `shared-backend`, `switches`, `switches:late-hop`, `switches:small-buffer`, `upgrade:by-restarts` |
| d0d3e2ec | 12 | `audit:mixed`, `audit:udp`, `evening`, `fleet:rack-rounds`, `flood:syns` |
| 0cc028f5 | 191 | `audit:mixed`, `audit:rings`, `empty-tier-refuses`, `fleet:rack-rounds`, `flood:scan`, `flood:udp`, `full-link:queue`, `kept-udp`, `switches`, `switches:late-hop`, `switches:small-buffer`, `upgrade:by-restarts` |
| fb25394a | 192 | `audit:mixed`, `audit:rings`, `audit:udp`, `config`, `empty-tier-refuses`, `evening`, `fleet:rack-rounds`, `flood:scan`, `flood:syns`, `flood:udp`, `full-link`, `full-link:drain`, `full-link:queue`, `heir-streams:crowded`, `kept-udp`, `nat-log`, `slow-hop:uneven`, `switches`, `switches:late-hop`, `switches:small-buffer`, `tells`, `upgrade:by-restarts` |
| c4185edd | 282 | `accounts:predictions`, `accounts:traces`, `audit:mixed`, `audit:rings`, `audit:udp`, `empty-tier-refuses`, `evening`, `fleet:dead-switch`, `flood:scan`, `flood:syns`, `flood:udp`, `full-link`, `full-link:drain`, `full-link:queue`, `heir-streams:crowded`, `kept-udp`, `many-tenants`, `nat-log:stuck-disk-no-wait`, `quarantine:amid-scales`, `router:busy`, `router:late`, `slow-hop:just-late`, `slow-hop:uneven`, `switches`, `switches:late-hop`, `switches:small-buffer` |

<!-- end of runs -->

The run at b054766 had four cores of a busy machine, with `--crowd 1.8` and audits of two minutes. At e4e2e8a `nat-log` and `upgrade` were run again, and held.

At 069545a no time was stolen, but builds that had begun earlier may have shared the run's cores. Its failures are those of open bugs, but for these:

- `evening` was the case's own fault: it routed one of its tenants to a next hop that nobody read. That has been put right.
- `audit:rings` and `audit:mixed` "lost" nine packets, which were all [refused late, for want of a core](../bugs/core-wait.md).
- In one reading of 27, `flood:udp` had only 70 of 200 open connections' packets back within 0.7 s. It shares its cores, and a later trace showed such dips to be [shedding for want of a core](../bugs/syn-flood.md#dips-on-a-busy-machine).

At fea032f nothing else ran on its 16 cores, and every failure is that of an open bug. `full-link:drain` held only by luck, after 16 aborts. It now allows none, and fails.
After it one of the 14 tests of `make links` [failed](../bugs/many-hops.md#review), beside builds. All had passed at 069545a.

At 6604b81c nothing else ran on its 16 cores, and no case had over 0.1% stolen. **All three audits failed.**

- `audit:mixed` ran to its end, but its checker was too slow, and was stopped. So the audit's rows that no other case broke are *not checked*. The checker has been put right, and gives the other two records the same reports as before. A second reader found it exactly as strict: it now works out once what it did at each use, from spans that no longer change by then.
  It **fails** this one: 3,587 packets paused and 1,260 lost are a new bug, [slow-search](../bugs/slow-search.md). Six more "lost" and six "late successors" were refusals that took 52 to 529 ms, of which all but 14 ms at most was [for want of a core](../bugs/core-wait.md).
- `audit:rings` and `audit:udp` are [late-answer](../bugs/late-answer.md). The seven "lost" packets were all refused, but late.
- In one reading of 27, `flood:udp` had 161 of 200 new connections pass, and the switches had shed 5,178 packets since the reading before. That fits the [earlier dips](../bugs/syn-flood.md#dips-on-a-busy-machine), but its waits for a core were not measured.
- The rest are those of open bugs. `overload` offered 4.4 times what its worker carried, and its 699 ms are well over the 400 that [many-switches](../bugs/many-switches.md) tells of.
- One of the 16 tests of `make links` [failed](../bugs/many-hops.md#review).

At 950b9b53 nothing else ran on its 16 cores, and no case had over 0.1% stolen. **All three audits failed again,** and one case showed a new bug.

- `slow-hop:uneven` is that bug, [late-agreement](../bugs/late-agreement.md).
- `audit:udp` lost 19 packets in silence, just after an instance woke from a freeze and while it was short of a core. They were most likely [shed](../bugs/stall-sheds.md#how-it-showed), but the audit does not record that count.
- `audit:rings` is what is left of [late-answer](../bugs/late-answer.md): two switches were out, and every answer to a barrier ping went to one of them.
- The six packets that `audit:mixed` "lost" were refused after 54 to 179 ms, all but 1 ms of it [for want of a core](../bugs/core-wait.md).
- `full-link:drain` tells a full link by its drops, and [they began too late](../bugs/slow-to-drop.md). It had left in time with no abort, and gave no verdict on order.
- The rest are those of open bugs: `empty-tier-refuses` is [udp-after-death](../bugs/udp-after-death.md), `full-link:queue` [slow-to-drop](../bugs/slow-to-drop.md), `overload` [many-switches](../bugs/many-switches.md),
  the two of `switches` [order-across-switches](../bugs/order-across-switches.md), and `upgrade:by-restarts` [format-upgrade](../bugs/format-upgrade.md). The other three have their bugs' names.
  `shared-core` had 737 ms, where it had 262 in the run before and 554 in an earlier one.
- `flood:udp` and `switches:small-buffer` held this time, though nothing has mended their bugs.
- The same one of the 16 tests of `make links` [failed](../bugs/many-hops.md#review), with 64.5 ms.

At 3545aa52 nothing else was started on its 16 cores, but the machine's other 16 ran builds and tests. No case had over 0.3% stolen. **All three audits failed again, and so did `evening`,** which had held in the three runs before.

- `evening` lost 176 of 52,800 packets, and its scale took 17.3 s, where it had taken 1.5. The switches shed 58,480 packets of all kinds, and 169,995 more met a full socket. 466 moves aborted, the longest hold was 140 ms, and the leader changed twice with no fault. No flow was reset, remapped or reordered.
  That fits [crowded-rescale](../bugs/crowded-rescale.md), as over 260 processes share eight cores. But it is **inferred**: the case measures no waits for a core, and cannot tell whether a lost packet had been accepted. Why this run was so much slower is [not traced](admitted.md#time).
  Three more runs of that case, with nothing else on the machine, held. They do not undo this one.
- The audits' 27 "lost" packets and 12 "late successors" were all refused, after 64 ms to 1.9 s. All but 10 ms of each was a fault on its path, a stall, or [a wait for a core](../bugs/core-wait.md).
- In one reading of 27, `flood:udp` had 158 of 200 new connections pass, and the switches had shed 11,623 packets since the reading before. That fits the [earlier dips](../bugs/syn-flood.md#dips-on-a-busy-machine), but its waits for a core were not measured.
- `full-link:drain` again had too few drops, most likely by [slow-to-drop](../bugs/slow-to-drop.md). So it has given no verdict on order in two runs.
- The other nine failed as at 950b9b53, of the same open bugs. `overload` offered 5.3 times what its worker carried.
- `slow-hop:uneven` and `switches:small-buffer` held, and no audit had a pause, though nothing has mended those bugs.
- The same one of the 16 tests of `make links` [failed](../bugs/many-hops.md#review), with 65.9 ms. [Its likely cause](../bugs/many-hops.md#the-fourth-cause) was found in other runs.

At c11fecbb nothing else was started on its 16 cores, but the machine's other 16 were full of builds and tests. **One audit of three failed.** `evening` held.

- The 40 packets that `audit:mixed` "lost" were all refused, but late, in two bursts. All but 8 ms of what no fault excused was a stall or [a wait for a core](../bugs/core-wait.md).
- `flood:udp` dipped in three readings of 26, and deeper than before: 22 of 200 new connections of another tenant passed in one, and 168 of 200 open ones in another. The switches had shed 32,000 to 509,000 packets since the reading before each.
  That fits the [earlier dips](../bugs/syn-flood.md#dips-on-a-busy-machine), but the case counts neither refusals nor waits for a core. One more run, on four cores of its own and with 119 readings, shed nothing and had no dip. It does not undo this one.
- `full-link:drain` had too few drops for the third time running, so it again gave no verdict on order.
- `switches` had 125 packets overtaken, where it had had 13, and `switches:small-buffer` failed again. Those cases cannot tell an overtaking by another switch's packet, which is [order-across-switches](../bugs/order-across-switches.md), from one within a switch. The audits, which can, found none of the latter.
- The other eight failed as at 950b9b53, of the same open bugs. `overload` offered 6.3 times what its worker carried.
- The same one of the 16 tests of `make links` [failed](../bugs/many-hops.md#the-fourth-cause), with 70.3 ms.
- [The suites of scenarios](audit-results.md#the-suites-at-c11fecbb) ran next, and showed a new bug, [heir-backlog](../bugs/heir-backlog.md).

At 6c20f9a1 nothing else was started on its 16 cores, but the machine's other 16 were full of builds and tests. **Two audits of three failed, and so did a test of a bug that was thought mended.**

- `audit:mixed` lost 360 packets in silence, most likely [shed after a stall](../bugs/stall-sheds.md) by an instance that was short of a core. The rest of its findings, and those of `audit:udp`, fit [waits for a core](../bugs/core-wait.md). [The audit](audit-results.md#since-then) has the figures.
- The same one of the 16 tests of `make links` [failed](../bugs/many-hops.md#review), with 55 ms, in spite of the fix of its fourth cause.
- In one reading of 26, `flood:udp` had only 94 of 200 open connections pass, and the switches had shed 86,915 packets since the reading before. That fits the [earlier dips](../bugs/syn-flood.md#dips-on-a-busy-machine), but its waits for a core were not measured.
- The other ten failed as at c11fecbb, of the same open bugs. `overload` offered 5.7 times what its worker carried.
- The cases of the other bugs that were mended since then held: `far-worker`, `forget`, `clock` and `slow-hop:uneven`. They had held before the fixes too, so they show only that nothing was made worse.
- `full-link:drain` gave a verdict on order again, and held. It now takes a wait of 250 ms, as well as drops, to show that its link was full.
- `busy-link` now seeks gaps among the numbers that came, in whatever order. It had judged the order of arrival, and `busy-link:late-hop` broke by one packet, with none lost, in 5 of 15 runs on debug builds and 1 of 16 on release builds (at c11fecbb, and in none of 8 since).
  The shaper on loopback reorders by itself: a plain sender with no Ferry had 1,187 and 7,025 of 200,000 datagrams overtaken in it.
  A second reader found the case stricter on losses and doubles, but **looser on order**: it no longer saw a new owner's packet overtake the old one's. And a move's own wait could pass for a full link in `full-link:drain`.
  So the first now counts such overtakings, and the second only the waits of packets sent before the signal. The three cases then held, in one run each on the same product.
- [Three audits of 30 minutes](audit-results.md#thirty-minutes-at-6c20f9a1), with longer faults, ran next. **None passed.** They showed late successors (D43), which are [half-deaf](../bugs/half-deaf.md), and slow backlogs (D53), which fit [stale-pace](../bugs/stale-pace.md). Other bugs already break both rows.

At 9109b9fe the machine's other 16 cores were full of builds and tests, and **the host took 12.6% of the run's own 16,** and 8 to 42% from the timed cases that failed. **All three audits failed, three cases proved nothing, and four more failed than at 6c20f9a1.**

- `audit:mixed` reports two remaps, which are [the audit's error](audit-results.md#since-then): a SYN was sent again after its owner had died. They alone break B1, B2, B6, B10, B13, D44 and D46, and those rows are left as the run wrote them.
- `audit:udp` lost 309 packets in silence, most likely [shed after a stall](../bugs/stall-sheds.md). The audits' other findings fit [waits for a core](../bugs/core-wait.md).
- `overload` had waits of over 4 s, with a fifth of the time stolen. 95,000 packets were neither shed nor out when it stopped looking, and its connections did not answer in time, which broke D40. The last probe to come out had come just then,
  so they were most likely still waiting. That fits [stall-sheds](../bugs/stall-sheds.md) and [shared-core](../bugs/shared-core.md).
- `flood:syns` [dipped](../bugs/syn-flood.md#dips-on-a-busy-machine) while the switches shed. `full-link`, `many-hops:two` and `slow-hop:mute` missed their times, which fits [core-wait](../bugs/core-wait.md). No waits for a core were measured.
- `evening` and `flood:udp` could not offer their load, and `full-link:drain` did not fill its link.
- Those eight were run once more, when next to nothing was stolen. That does not undo this run. Six held. `overload` lost nothing and had waits of 736 ms, and `flood:udp` dipped to 47 of 200, as their open bugs did before.
- The other nine failed as at 6c20f9a1, of the same open bugs. All 16 tests of `make links` passed.

At 21363723 nothing else was started on its 16 cores, and no case had over 0.1% stolen. **All three audits passed, and no case failed that had held at 6c20f9a1.**

- The nine that failed did so at 6c20f9a1 too, and fit the same open bugs. `overload` offered only 3.1 times what its worker carried, so its shorter wait shows no gain.
- `flood:udp` and `switches` held this time, though their bugs are open. The five new cases held.
- All 17 tests of `make links` passed, and so did [three scenarios](audit-results.md#scenarios-at-21363723) on both transports.
- [Three more audits](audit-results.md#since-then), with longer faults, ran next, and **all failed.** In one the log stayed down for 11.5 s after its faults had ended, which made successors late (B12, D43) and is [log-backoff](../bugs/log-backoff.md).

At 596020bf the machine's other 16 cores ran builds and tests. The host took 2.0% of the run's own 16, and far more for about a minute. **One audit of three failed, and so did `dead-hop` and `viewer`, which had held in every recorded run.** No case was run again.

- `dead-hop` missed its 1.5 s by under 5 ms in one try of six, with 9.7% stolen. A next hop gets a barrier ping each second, and is silent half a second later. In all six tries flows left 0.50 to 0.55 s after that barrier ping, going by when they came back, and in this one the barrier ping was 0.97 s away.
  So **D19's bound has no room** for the word to spread, if a next hop dies just after an answer. That needs no stolen time, as the simulator has since shown: see [dead-hop](../bugs/dead-hop.md).
- In `viewer`, with 19.9% stolen, `ferry scale` lost sight of its operation after 18.3 s. The leader did not change, and a killed instance had its successor after 2.5 s. Viewers [can slow an operator's commands](../bugs/viewer-stalls-leader.md#cost), and on a slow leader [stop them](../bugs/viewer-crowds-operator.md), which was found later.
  The coordinators' code is as at 21363723. The case held at 9109b9fe with 24% stolen.
- `audit:mixed` had [successors after 5.6 s](audit-results.md#since-then), which fits [half-deaf](../bugs/half-deaf.md).
- `flood:syns` dipped in its last reading, and `flood:udp` in three, with the switches shedding since the reading before each. That fits the [earlier dips](../bugs/syn-flood.md#dips-on-a-busy-machine), but no waits for a core were measured.
- The other ten failed at 6c20f9a1 too, and fit the same open bugs. All 17 tests of `make links` passed.
- This is the first run with the fix of [outlived-switch](../bugs/outlived-switch.md), and with [acks dated by their marks](../bugs/late-switch-loss.md). The cases of late, silent, leaving and forgotten switches held, and no audit lost a packet.
  They did so before too, so that shows only that they found nothing made worse.

At a2a8ebea Ferry's own program was that of 596020bf, and etcd had the fix of [log-backoff](../bugs/log-backoff.md). The machine's other 16 cores were full of builds and tests, and the host took 0.3% of the run's own.
**All three audits failed, and so did three cases that had held at 596020bf.** The runs for diagnosis below do not undo that.

- `audit:udp` lost 62 packets in silence, most likely [shed after a stall](../bugs/stall-sheds.md). The audits' other 240 "lost" packets were refused late, which fits [waits for a core](../bugs/core-wait.md). [The audit](audit-results.md#since-then) has the figures.
- `busy-link:late-hop` is most likely **the case's own error.** Its packets reach the switch by the shaped loopback, which reorders. If it swaps two just as a hold begins, the old owner rightly sends the later number, and the new owner the earlier.
  Its tier was run twice more, on four cores, with 1.9 million packets each time. The first run had 173 moves and one such finding: packet 153,058 left the old owner, and 153,057 the new one 40 ms later.
  Neighbouring numbers left out of turn 824 times in it. In the second, one core took all that loopback received (RPS), and **no packet was out of turn,** in 139 moves. That run had pauses of up to 329 ms, which were not traced.
  The failed run kept no packets, but its sender changed only seven times, as its moves alone would make it. A true overtaking would add two changes. The case was left as it is. To steer loopback so would let it judge every packet's order.
- `many-hops:two` had 26 packets take 50 to 100 ms, and lost none. One hold ended with no answer from some of the 1,000 next hops that one thread plays, so the destination kept their packets back. That fits [late-answer](../bugs/late-answer.md), and [was seen before](../bugs/unanswered-release.md#cost).
- `full-link` had a delay of 28 ms beside the full link, where it allows 20. That is **not traced.** It missed its time at 9109b9fe too.
- `flood:syns` dipped in two readings of 26. `flood:udp` dipped in ten, and deeper than before: in one, **none of 600 packets passed in time,** those of open connections included. The switches had shed since the reading before each.
  That fits the [earlier dips](../bugs/syn-flood.md#dips-on-a-busy-machine), but no waits for a core were measured.
- `dead-hop` took 1.51 s in one try of six, with its barrier ping 0.99 s away, which is [its bug](../bugs/dead-hop.md). The other ten failed at 596020bf too, and fit the same open bugs. `shared-core` had 998 ms, where it had had 345.
- `viewer` held. Four runs for diagnosis traced its failure at 596020bf to a new bug, [viewer-crowds-operator](../bugs/viewer-crowds-operator.md).
- All 17 tests of `make links` passed, and did so in [five more runs](../bugs/many-hops.md#review).

At a841be38 the machine's other 16 cores ran builds and tests, and the host took under 0.1% of the run's own. **All three audits failed. No case failed that had held at a2a8ebea.**

- `audit:udp` lost 247 packets in silence and `audit:rings` 10, within the same second, most likely [shed after a stall](../bugs/stall-sheds.md). The audits' other 30 "lost" packets and five "late successors" were refused late, which fits [waits for a core](../bugs/core-wait.md). [The audit](audit-results.md#since-then) has the figures.
- `flood:syns` dipped in one reading of 27, and `flood:udp` in five: in the worst, 54 of 600 packets passed in time. The switches had shed since the reading before each.
  That fits the [earlier dips](../bugs/syn-flood.md#dips-on-a-busy-machine), but no waits for a core were measured.
- `overload` had a wait of 815 ms, where it had had 546, and lost nothing that was not counted as shed. It offered 5.7 times what its worker carried, where that had been 3.5. That is [many-switches](../bugs/many-switches.md).
  For diagnosis it ran five more times on each of the two builds, in turn, and failed each time. The waits were 388 to 1,084 ms at a2a8ebea and 391 to 1,051 at a841be38, and the worker carried 0.9 to 2.2 and 1.0 to 2.3 million packets. So the builds show no difference.
- The other nine fit the same open bugs as before: `empty-tier-refuses` is [udp-after-death](../bugs/udp-after-death.md), `full-link:queue` [slow-to-drop](../bugs/slow-to-drop.md), the three of `switches` [order-across-switches](../bugs/order-across-switches.md), and `upgrade:by-restarts` [format-upgrade](../bugs/format-upgrade.md). The other three have their bugs' names.
- `dead-hop` held, with 1.43 s at most, in a try whose barrier ping was 0.99 s away as in the one that had failed. `viewer` held too. So did `busy-link:late-hop`, `full-link` and `many-hops:two`, though nothing was done for them.
- The old build of the cases `upgrade*` had format 3 or older. So they did not try a backup of format 5.
- All 20 tests of `make links` passed.
- [Three audits of 30 minutes](audit-results.md#thirty-minutes-at-a841be38), with longer faults, ran next. **One passed.** None lost a packet without an excuse. One showed that moves [lengthen a quarantine](../bugs/long-quarantine.md#fix) (D49).
  In another an instance's descriptors rose by four, which counts against D92 and is not traced. The rows below go by the cases, and not by these three runs.

At 3f87e58f the machine's other 16 cores ran scenarios and tests, and the host took 0.2% of the run's own. **Other tiers ran on its cores for the first 70 s. All three audits failed, and so did `many-hops:two`, which had held at a841be38.** No case was run again.

- The audits lost nothing in silence. Their 79 "lost" packets and two "late successors" were refused late, which fits [waits for a core](../bugs/core-wait.md). [The audit](audit-results.md#since-then) has the figures.
- `many-hops:two` had 16 packets take 50 to 95 ms, and lost none. That is **not traced.** It is like the failure at a2a8ebea, which fitted [late-answer](../bugs/late-answer.md). The case came after those 70 s, and has neither a successor nor a roll, which are all that changed since a841be38.
- `flood:udp` dipped in six readings of 26: in the worst, 139 of 600 packets passed in time. The switches had shed since the reading before each. That fits the [earlier dips](../bugs/syn-flood.md#dips-on-a-busy-machine), but no waits for a core were measured. `flood:syns` held, though nothing was done for it.
- The other ten failed at a841be38 too, and fit the same open bugs. `overload` offered only 3.2 times what its worker carried, so its shorter wait shows no gain.
- No case sets the scene of [stale-heir](../bugs/stale-heir.md), so the run shows only that it found nothing made worse by that fix. The old build of the cases `upgrade*` was the same as before.
- All 20 tests of `make links` passed, with the one that is expected to fail.

At 2d9b32af the fleet cases ran for the first time on the redesigned code. It was a development build, with `--crowd 1.5` on ten cores of a machine whose load was 80 to 200. `evening` was left out.
**No case found a doubled, misdelivered or remapped packet, a port given twice, or two owners.** Eighteen cases did not hold.

- `audit:mixed` had 91 packets **shed just after a one-way cut of 2.4 s had healed**, at about 1,000 packets a second for each worker. Of the 86 that it calls lost, the first of each of three bursts was read: one fits that shedding, and two were refused late.
  Its late successor, and the first of the four in `audit:rings`, were refusals that took 79 and 59 ms.
- `kept-udp` had 99 of 3,600 flows refused, although the case now sets `router_hold_time` to 1 s. Its table fills at about the time at which a slot may give up on the switch.
- `flood:syns` and `flood:scan` lost other people's SYNs while the switches shed, and `flood:udp` could not offer its load. Their cores were crowded.
- `empty-tier-refuses`, `full-link:queue` and the three of `switches` failed as before, of the same open bugs.
- `upgrade:by-restarts` gives no verdict with an old build of format 6. That upgrade ends every connection, and `upgrade:migration` held.
- Seven were faults of the check, which were then mended:

| case | fault | mend |
| --- | --- | --- |
| `fleet:rack` | A reset to a dead flow's server was laid to the new flow that had the same public port. | The recorder matches the server too, and a test plants that case. |
| `fleet:roll` | It wanted coordinators and members of the log to exit with 0 on SIGTERM, which nothing promises. | They may die of the signal. Switches and instances must still exit with 0. |
| `fleet:rack-rounds` | The hosts lost touch with each other as soon as the delay line was put in, before any fault. It was most likely short of a core. | The case has its cores alone, and the line says when it is late. |
| `audit:rings` | The "corrupted" packet was the ACK that now makes a client repeat its SYN. | The audit accepts one only towards a client that has repeated the SYN of a lost connection. |
| `shared-backend` | It wanted a second VIP's flow refused, and that now gets another port at the backend. | It checks that port, and the way back. |
| `many-hops`, `many-hops:two` | Their one sender is no route's next hop, so it now needs `speaks_for`. | It has that. |

The fleet's figures in that run, beside those of 8a53ebb8:

| case | at 8a53ebb8 | at 2d9b32af |
| --- | --- | --- |
| `blip`, `long-blip` | all 4,000 long flows reset; 4 and 1 of 40 serve | none reset; 40 serve |
| `flap` | 11,733 resets, and 2,687 in the first crash | 2,650, all in the first |
| `rack` | 10,516 of 21,066 DNS queries refused after 45 s | 0 of 19,508 |
| `dead-switch` | 182,470 of 883,496 new flows refused | 0 of 879,853 |
| `outage` | the slowest packet took 80 s | 41 ms |

At d0d3e2ec twelve cases ran with the mended check, on the same cores with no crowding. That does not undo the run before. `fleet:rack`, `fleet:roll`, `shared-backend`, `flood:scan`, both of `many-hops` and `audit:rings` held.

- `audit:mixed` had **615 packets shed in the second after a partition of 6.8 s had healed**, with a core stalled for only 3.4% of the run.
  It also had **4,742 packets refused with "fragmentation needed" on a path that they fitted**, by two instances, in spells of a few seconds while a switch was down or a link lossy.
  The audit calls those corrupted, and counts packets of theirs among its 1,112 lost. By a reading of the code, one lost probe of 1,500 bytes makes the search for the MTU settle on 1,280.
- `audit:udp` had 943 packets wait for up to 886 ms at one instance, and seven more counted as lost in the same moment. That began 1.97 s after two switches of three were killed, and 3 s after a change of leader. It fits a lease that lapsed, and is **not traced.**
- `fleet:rack-rounds` ended two rounds of twelve with 1.27 and 1.29 times the mean number of slots on one instance, where it allows 1.25. The planner also goes by flows, which are uneven after a death, and the case did not note them. It does now.
- `flood:syns` dipped in one reading of 27, to 141 of 200, as the switches shed 7,233 packets.
- `evening` proved nothing: it had 11.93 million flows, and needs 12.

At 0cc028f5 every case but `big-log` ran once. That one was left out beforehand, since it had taken 871 s. It was a development build, with no crowding on 16 cores, while the machine's other 16 ran tests. The old program was 8a53ebb8.
**Twelve cases of 191 did not hold.** None found a doubled or misdelivered packet, a port given twice, or two owners. The audits print five examples of a finding at most, and only those that are named here were read.

- `audit:mixed` (seed 275860) had **five handshakes change their backend while their owner lived**, and five resets that it calls wrong. Flows 56406 and 56574 were read, and are alike. A SYN and its repetition waited in a switch during a one-way cut, and meanwhile the backend's weight was set to 0.
  At the heal the worker passed the first SYN to that backend, and about 200 ms later the second to another. It then reset the first backend's SYN-ACK, which the client never saw. That fits `has_nothing_to_drain` in `crates/flows/src/slot/backends.rs`, if the worker got the configuration in between.
  So the code does it on purpose, but neither B6 nor the audit allows it. No bug's file has it.
- It also had 174 packets "lost", and its switches shed 163. One switch shed 145 just after a one-way cut of 3.5 s had healed, which is [shed-after-cut](../bugs/shed-after-cut.md). **It shed four more, 2 s after traffic began and before any fault,** which is not traced.
  The other three examples were not shed. They were refused, 1.2 to 6.2 s after they were sent and within a second of the end of a cut.
- `audit:rings` (seed 177415) reports three remappings and one retired backend given out. Its examples are all of flow 2660, and **the record does not bear them out**: that flow went to 172.16.0.1:8080 from its SYN to its close, and the audit had no first mapping for it.
  Most likely it took the SYN for the last call of a fenced worker, since that instance had just been frozen for 0.3 s, and passed over it. The verdict stands until the audit is put right.
- `flood:scan` dipped in six readings of 25, at worst to 86 of 200 new connections of another tenant and 154 of 200 open ones. `flood:udp` dipped in two of 27, to 174 of 200 new ones. The switches shed before each dip.
  That fits the [earlier dips](../bugs/syn-flood.md#dips-on-a-busy-machine), but waits for a core were not measured.
- `switches`, `switches:late-hop` and `switches:small-buffer` lost nothing, and had 37, 14 and 22 packets overtaken, as in [order-across-switches](../bugs/order-across-switches.md).
- `kept-udp` again had 99 of 3,600 flows fail to open. [Its file](../bugs/kept-udp.md) names a lost leader as what is left, and this case loses none. `empty-tier-refuses` refused 416 of 2,000, which is [udp-after-death](../bugs/udp-after-death.md).
- `full-link:queue` delayed packets by up to 447 ms, which is [slow-to-drop](../bugs/slow-to-drop.md).
- `fleet:rack-rounds` found the slots uneven seven times, in five rounds of twelve. At worst one instance had 1.38 times the mean, where it allows 1.25. The flows were uneven too: 1,016 to 2,730 in round 9. It lost no packet that a fault does not explain. No bug's file has it.
- `upgrade:by-restarts` again gives no verdict with an old program of format 6.
- `evening` held, though its longest hold was 82 ms and its switches shed 1,217 packets. `audit:udp`, `flood:syns` and the other eleven fleet cases held too.

At fb25394a every case but `big-log` ran, as a development build on all 32 cores, with 8a53ebb8 as the old program. **170 held, 18 were broken and 4 gave no verdict.**
With all cores busy the load average passed 120, and **the host took 16 to 47% of the time** of the timed cases that did not hold. The run before lost 0.3% at most in such cases, so delays and shedding cannot be compared with it.
No audit found a remapped, doubled, reordered or corrupted packet, a port given twice, or two owners.

| case | class | what it saw |
| --- | --- | --- |
| `audit:udp` (seed 730008), `audit:mixed` (370513) | lost packets | 348 and 277 packets got no answer, in five bursts. The switches counted 613 and 344 as shed, each within about a second of a burst. A core was stalled for a third of each run. That fits [stall-sheds](../bugs/stall-sheds.md), but this run cannot show that [shed-after-cut](../bugs/shed-after-cut.md) is mended. |
| those two, and `audit:rings` (231202) | wrong answer, by the audit | 2, 6 and 1 "wrongly reset". The five that it prints were read: each is a retransmitted SYN that was reset, after which the backend's SYN-ACK still passed. Four fit the fix of [steered-handshake](../bugs/steered-handshake.md), since the backend had just got weight 0 or failed its checks. The audit does not know that rule. **Flow 25850 of `audit:udp` is not traced:** its backend had no outage, and two switches had just been frozen. |
| all three audits | late | The other 39, 238 and 8 "lost" or "late heir" packets were each followed by a refusal on their flow within 8 s. In the seven that were read it took 78 ms to 2.2 s. `audit:udp` also had 164 packets paused. That fits [core-wait](../bugs/core-wait.md). |
| `flood:udp`, `flood:syns`, `flood:scan` | lost packets | At worst 0, 145 and 200 of 200 open connections passed, and 0, 0 and 92 new ones, while the switches shed. `flood:udp` dipped in nearly every reading. |
| `fleet:rack-rounds` | imbalance with no bug file; late | Up to 1.31 times the mean number of slots, where it allows 1.25. In round 5 the log's members stopped answering in time, a scale exited with 3, and the case ended. Its delay line had been up to 478 ms late. |
| `full-link` | late | A backlog took 537 ms, which fits [slow-backlog](../bugs/slow-backlog.md). It also counted 30 drops more than it saw, where it allows 19 for barrier pings. That was not traced. |
| `slow-hop:uneven` | late | One rescale of 12 aborted a move, and the longest hold was 51.5 ms. |
| `switches`, `switches:late-hop`, `switches:small-buffer` | known bug | [order-across-switches](../bugs/order-across-switches.md): 593, 283 and 247 overtaken, and none lost. |
| `empty-tier-refuses`, `full-link:queue`, `kept-udp` | known bug or limit | [udp-after-death](../bugs/udp-after-death.md), [slow-to-drop](../bugs/slow-to-drop.md) and [router-hold](../bugs/router-hold.md). `kept-udp:bounded` held. |
| `heir-streams:crowded` | most likely a fault of the case | **987 packets reached another client.** See below. |
| `config` | fault of the case and of D72 | Both say that a public address may not become a VIP, which is now a port forward. Its later findings follow from that accepted change. |
| `tells` | most likely a fault of the case | It wants three `ferry_tier_tenant_*` metrics from a tier with no named tenant. |
| `evening`, `nat-log`, `full-link:drain`, `upgrade:by-restarts` | no verdict | Flows did not open within 0.15 s, moves came too late, the link was never full, and the old program has format 6. |

`heir-streams:crowded` took 296 s, where it should take 190. Its streams are silent while it sends its flood, so a flood that outlasts the UDP timeout lets their ports go free, as they should. The case does not time its flood, so that is inferred. A copy of it gave:

| build | the flood ended after | streams during the flood | new flows | packets to another client |
| --- | --- | --- | --- | --- |
| fb25394a | 63 s | silent | 31,021 | 0 |
| fb25394a | 150 s | silent | 63,001 | 1,002 |
| 8a53ebb8 | 150 s | silent | 63,034 | 1,034 |
| fb25394a | 150 s | going on | 30,985 | 0 |

The failed run had 62,980 new flows. The case should keep its streams going during the flood.
The audit's "not shed, by that switch's count" can mislead: it said so of 58 lost packets whose two switches counted 81 as shed in their next readings.

Five cases were then run once more on a quieter machine, which does not undo the first run. `nat-log` and `full-link:drain` held. `fleet:rack-rounds` ran to its end, and was uneven once, with 1.27.
`flood:udp` broke again, with at worst 28 of 200 open and 45 of 200 new connections passing. `evening` gave no verdict again, nor in a third run beside one of 8a53ebb8, which stopped at the same line.
In its three runs a leader was deposed 4, 3 and 1 times with no fault, and at 8a53ebb8 none was. So no case has checked B3 at this commit.

## The list as it was first made

It had everything that the brief and the documents promised at 2514181. *From* names a file and its section, as they were then.
Where a document promised less than the brief, or two disagreed, the stronger statement became the promise.

| # | from | weaker statements | other checks from outside | at 2514181 |
| --- | --- | --- | --- | --- |
| B1 | brief, opening |  | audit; `smoke`, `tools/real-clients` | **BROKEN** ([long-wait-remap](../bugs/long-wait-remap.md), [egress-drops](../bugs/egress-drops.md), [late-switch-loss](../bugs/late-switch-loss.md), [many-hops](../bugs/many-hops.md)); held otherwise (audit). By review, **BROKEN**: [slow-log-fence](../bugs/slow-log-fence.md), [reused-port](../bugs/reused-port.md) |
| B2 | brief, ¶2 |  | audit (mapping, backend) | held (audit) |
| B3 | brief, ¶1–2 | **Weaker:** README *Measured* says that this has never passed. (Its rate is a speed target; a flow broken at that rate is a bug.) | `harborline`, which fails | not checked |
| B4 | brief, promise 1 | **Weaker:** protocol *Which ports a successor hands out* lets a frozen, fenced worker send one last batch beside its successor; *Taking over* and `forget --help` rest on the operator's word. | audit; every scenario | **BROKEN** ([woken-owner](../bugs/woken-owner.md)); held otherwise (audit). By review, **BROKEN**: [rewound-log](../bugs/rewound-log.md) |
| B5 | brief, promise 1 |  | audit; `matrix` | held (audit) |
| B6 | brief, promise 2 | **Weaker:** protocol *Flows* ends a UDP flow whose server is still sending, so the client's next packet gets a new mapping; failures *A switch* has a partition that ends a flow whose packet came in time. | audit; every scenario | **BROKEN** ([long-wait-remap](../bugs/long-wait-remap.md), [listener-remap](../bugs/listener-remap.md)) |
| B7 | brief, promise 2 and *Shared state* | **Weaker:** README lets a late DNS answer, or an unnoted stream, reach another client after a death. | audit; `port-split` | **BROKEN** ([late-dns](../bugs/late-dns.md), [crowded-stream](../bugs/crowded-stream.md)); held otherwise (audit). By review, **BROKEN**: [rewound-log](../bugs/rewound-log.md), [stalled-stream](../bugs/stalled-stream.md) |
| B8 | brief, promise 3 | **Weaker:** README lets a dead switch take accepted packets with it, drops processed packets after 20 ms at a full link, and refuses replies that waited over 8 s. | audit; every scenario | **BROKEN** ([egress-drops](../bugs/egress-drops.md), [late-switch-loss](../bugs/late-switch-loss.md)); held otherwise (audit). By review, **BROKEN**: [jammed-link](../bugs/jammed-link.md), [forged-icmp](../bugs/forged-icmp.md), [squatted-ports](../bugs/squatted-ports.md), [no-descriptors](../bugs/no-descriptors.md), [reused-link](../bugs/reused-link.md), [long-packet](../bugs/long-packet.md), [ageless-packet](../bugs/ageless-packet.md) |
| B9 | brief, promise 3 | **Weaker:** README promise 3 adds "and ingress switch"; protocol *Order as far as the next hop* keeps order at the next hop only for paths within `hold_deadline`, and not at all when a route or a next hop's health changes. | audit and scenarios, for each switch only | **BROKEN** across switches (switches share no clock); held for each switch (audit). By review, **BROKEN**: [release-before-sent](../bugs/release-before-sent.md), [unanswered-release](../bugs/unanswered-release.md) |
| B10 | brief, *Forwarding update race* |  | `update-race`; audit | held (audit; three switches) |
| B11 | brief, promise 4 |  | audit; `matrix` | held (audit). By review, **BROKEN**: [open-move](../bugs/open-move.md) |
| B12 | brief, promise 4 | **Weaker:** failures *Where five seconds is not kept* lists faults under which it gets only silence. | audit; `owner-faults` | **BROKEN** ([late-switch-loss](../bugs/late-switch-loss.md)); held otherwise (audit) |
| B13 | brief, promise 4 | **Weaker:** protocol *UDP and echoes* refuses UDP for one timeout only; *TCP* gives a late copy of a SYN a new mapping. | audit | held (audit). By review, **BROKEN**: [late-switch-remap](../bugs/late-switch-remap.md) |
| B14 | brief, promise 5 | **Weaker:** README (faults, saturated workers: 54 ms, shared cores, 351 ms measured); protocol allows a `hold_deadline` of up to 250 ms, and a relay pauses twice. | audit; every scenario | **BROKEN** ([many-hops](../bugs/many-hops.md), [shared-core](../bugs/shared-core.md)); held otherwise (audit). By review, **BROKEN**: [lost-forward](../bugs/lost-forward.md), [long-turn](../bugs/long-turn.md), [large-hand-over](../bugs/large-hand-over.md), [core-wait](../bugs/core-wait.md) |
| B15 | brief, promise 5 and *Buffer blowup* | **Weaker:** protocol *Order as far as the next hop* aborts for `move_buffer` once a slot, and then uses the switches' stores. | audit; `buffer-blowup` | **BROKEN** ([egress-drops](../bugs/egress-drops.md)); held for `move_buffer` (audit) |
| B16 | brief, promise 5 | **Weaker:** README refuses a dead instance's share of new UDP and ping for up to two minutes, however empty the tier; runbook *A full pool* refuses from 88% use. | audit; `full-pool` | **BROKEN** after a death (a successor's quarantine); held otherwise. By review of later fixes, **BROKEN**: [port-scan](../bugs/port-scan.md), [unheard-challenge](../bugs/unheard-challenge.md) |
| D1 | README; real-clients |  | audit; `tools/real-clients` | held (audit). By review, **BROKEN**: [reused-port](../bugs/reused-port.md) |
| D2 | protocol *Slots* |  | audit | held (audit) |
| D3 | protocol *Ports* |  | none | held |
| D4 | protocol *Slots*, *Flows* |  | audit (not "keeps alive") | held |
| D5 | ferry.toml `[timeouts]` |  | audit (balanced UDP only) | **BROKEN** ([long-wait-remap](../bugs/long-wait-remap.md), `udp` silently caps `dns_ntp`); held otherwise |
| D6 | README; protocol *Flows* | **Disagrees:** ferry.toml calls a timeout "how long a flow may stay silent", and failures says that only a death or a lost log ends connections. | none | held, but see [listener-remap](../bugs/listener-remap.md) |
| D7 | protocol *Flows* |  | none | held |
| D8 | protocol *Flows* |  | audit (after deaths) | **BROKEN** (a ping to the tier, a tenant's echo reply and GRE get no answer) |
| D9 | protocol *Flows* |  | none | held. By review, **BROKEN**: [blind-reset](../bugs/blind-reset.md) |
| D10 | protocol *Ports* |  | audit | held |
| D11 | protocol *Ports*; ferry.toml |  | scenarios; audit cuts it to 2 s | held |
| D12 | protocol *Ports* |  | none | held. By review, **BROKEN**: [stalled-stream](../bugs/stalled-stream.md) |
| D13 | README; protocol *The age of a packet* |  | audit (waits up to 9 s) | held (audit) |
| D14 | protocol *The age of a packet* |  | audit (waits up to 9 s) | held, but see [long-wait-remap](../bugs/long-wait-remap.md). By review, **BROKEN**: [unknown-switch](../bugs/unknown-switch.md) |
| D15 | ferry.toml `[limits]`; failures |  | `full-pool`, `flood` | held |
| D16 | ferry.toml `[[vips]]` |  | none | held |
| D17 | runbook *Backends and VIPs* |  | audit (one backend) | held |
| D18 | ferry.toml `[[edge.routes]]`; protocol *Leaving the tier* | **Disagrees:** a move gives the flow another worker's source port. | none | held, for the next hop |
| D19 | failures *The network*; protocol |  | none | held |
| D20 | README; failures *The network* |  | `flood` (garbage only) | held |
| D21 | protocol *The edge* |  | none | held |
| D22 | protocol *The edge* |  | none | held |
| D23 | protocol *The edge* |  | none | held |
| D24 | protocol *The edge* |  | bundled scenarios (same code) | held, inwards |
| D25 | glossary *fabric*; protocol *Histories* |  | `flood`, `lossy-links` (no forgeries) | not checked |
| D26 | api; watching *The page* |  | audit (`scale` only) | held. By review, **BROKEN**: [viewer-stalls-leader](../bugs/viewer-stalls-leader.md) |
| D27 | watching *Metrics*; api |  | none | held |
| D28 | failures *The network*; protocol *Overload* |  | `flood` | held. By review, **BROKEN**: [forged-strays](../bugs/forged-strays.md) |
| D29 | protocol *Order as far as the next hop* |  | `uneven-paths` | held. By review, **BROKEN**: [release-before-sent](../bugs/release-before-sent.md) |
| D30 | protocol *Order as far as the next hop* |  | none | **BROKEN** with 1,000 next hops ([many-hops](../bugs/many-hops.md)); held with one |
| D31 | protocol; runbook *The evening scale* |  | none | held |
| D32 | README; log; failures *The coordinators* |  | audit; `no-control-plane` | held (audit), but see [late-switch-loss](../bugs/late-switch-loss.md) |
| D33 | failures *The network* |  | `lossy-links`; audit (loss) | held. By review, **BROKEN**: [jammed-link](../bugs/jammed-link.md) |
| D34 | protocol *Path MTU* |  | audit `--narrow` | held (audit). By review, **BROKEN**: [long-packet](../bugs/long-packet.md) |
| D35 | protocol *Rings* |  | audit `--at-rings` (no nonsense) | held (audit); nonsense not checked. By review, **BROKEN**: [ring-spill](../bugs/ring-spill.md) |
| D36 | README; protocol *Leaving the tier* |  | none | held, but see [egress-drops](../bugs/egress-drops.md) |
| D37 | protocol *Operations* |  | `far-pair` | held |
| D38 | ferry.toml `[limits]`; protocol *Overload* |  | scenarios (`move_buffer` only) | held for lowering; a switch's memory not checked |
| D39 | protocol *Overload* |  | audit; `rescale-at-70`, `rescue` (fails) | **BROKEN** ([many-hops](../bugs/many-hops.md)). By review, **BROKEN**: [ring-spill](../bugs/ring-spill.md), [stall-sheds](../bugs/stall-sheds.md), [rescue-tail](../bugs/rescue-tail.md), [stale-word](../bugs/stale-word.md) |
| D40 | protocol *Overload* |  | `rescue` | held, on one worker |
| D41 | protocol *Overload*; README |  | `rescue` | **BROKEN** ([shared-core](../bugs/shared-core.md)). By review, **BROKEN**: [many-switches](../bugs/many-switches.md) |
| D42 | protocol *Overload*; runbook |  | `rescue`, `rescale-busy` | **BROKEN** ([many-hops](../bugs/many-hops.md)): a move caused overload |
| D43 | runbook *A dead instance* |  | audit (failed 2 of 10) | **BROKEN** ([late-switch-loss](../bugs/late-switch-loss.md)); held otherwise (audit). By review, **BROKEN**: [late-heirs](../bugs/late-heirs.md) |
| D44 | failures *An instance* |  | audit; `matrix` | held (audit), but see [late-switch-loss](../bugs/late-switch-loss.md) |
| D45 | protocol *Fences*; failures |  | audit | **BROKEN** ([egress-drops](../bugs/egress-drops.md)); held on a link with room (audit) |
| D46 | failures *An instance* | **Disagrees:** failures says that the second "still looks well", and also that it shows as `cut off`. | audit; `corners` | **BROKEN** ([long-wait-remap](../bugs/long-wait-remap.md)). By review, **BROKEN**: [slow-log-fence](../bugs/slow-log-fence.md) |
| D47 | protocol *Leases*; failures |  | audit | held (audit) |
| D48 | protocol *Successors: TCP* |  | audit; `heirs-of-a-full-pool` | held (audit) |
| D49 | README; protocol *UDP and echoes* | **Disagrees:** README has no "more", and audit.md allows 0.5 s to four leases. | audit | held. By review, **BROKEN**: [long-quarantine](../bugs/long-quarantine.md) |
| D50 | README; protocol *UDP and echoes* | **Weaker:** only 8,192 streams a slot, and two a port. | none | **BROKEN** ([late-dns](../bugs/late-dns.md), [crowded-stream](../bugs/crowded-stream.md)); held without forgeries |
| D51 | README; protocol *Which ports a successor hands out* |  | none | held as written, but see [late-dns](../bugs/late-dns.md), [crowded-stream](../bugs/crowded-stream.md) |
| D52 | failures *A switch* |  | audit; `matrix` | **BROKEN** ([long-wait-remap](../bugs/long-wait-remap.md), [late-switch-loss](../bugs/late-switch-loss.md)) |
| D53 | README; protocol *Packets* | **Disagrees:** protocol *Leaving the tier* lets it wait for a second more. | none | held. By review, **BROKEN**: [backlog-burst](../bugs/backlog-burst.md) |
| D54 | protocol *Switches that come and go* |  | `switch-churn` | held |
| D55 | runbook *A dead switch*; failures |  | `switch-churn` (in part) | held |
| D56 | protocol *The log*; failures |  | audit `--at-leader` | held (audit). By review, **BROKEN**: [late-heirs](../bugs/late-heirs.md) |
| D57 | protocol *Operations*; `--help` |  | audit (not `fill`); scenarios | held (audit); one uneven scale (one seed of `switch-smoke`). By review, **BROKEN**: [false-fill](../bugs/false-fill.md) |
| D58 | protocol *Operations* |  | audit | held (audit) |
| D59 | `--help`; runbook |  | audit | held (audit). By review, **BROKEN**: [open-move](../bugs/open-move.md) |
| D60 | `--help`; api |  | audit | held (audit) |
| D61 | protocol *Operations* |  | none | held |
| D62 | protocol *Who is given slots* | **Weaker:** unseen where echoes are rationed or unanswered. | none | held |
| D63 | protocol *Autoscaling*; runbook |  | `autoscaler`, `unattended` | held, but for `max` (an operator's scale above it stood for 661 s) |
| D64 | protocol *Autoscaling* |  | `autoscaler` (in part) | held. By review, **BROKEN**: [cordon](../bugs/cordon.md) |
| D65 | protocol *Leaving*; runbook *An upgrade* |  | audit (not the size); `replace` | held (audit). By review, **BROKEN**: [open-move](../bugs/open-move.md) |
| D66 | protocol *Leaving*; runbook |  | audit; `switch-churn` | held (audit) |
| D67 | runbook *An upgrade* |  | `replace` (no `--resume`) | held |
| D68 | README; `--help` |  | none | held, as root. By review, **BROKEN**: [down-deletes-keys](../bugs/down-deletes-keys.md) |
| D69 | runbook |  | none | not checked. By review, **BROKEN**: [old-backups](../bugs/old-backups.md) |
| D70 | runbook *Backends and VIPs* |  | audit (backends, pool); `reconfigure` | held (audit). By review, **BROKEN**: [retired-backend](../bugs/retired-backend.md), [in-force](../bugs/in-force.md) |
| D71 | protocol *Changing the configuration* |  | `reconfigure` | held for addresses |
| D72 | protocol; runbook; ferry.toml |  | none | held |
| D73 | runbook; ferry.toml |  | none | held for the round trip |
| D74 | protocol *Versions* |  | none | not checked |
| D75 | log |  | audit (not damaged) | held (audit). By review, **BROKEN**: [damaged-disk](../bugs/damaged-disk.md) |
| D76 | log; failures |  | `log-power-loss` | held. By review, **BROKEN**: [read-only-disk](../bugs/read-only-disk.md) |
| D77 | protocol *Histories*; log |  | none | held. By review, **BROKEN**: [rewound-log](../bugs/rewound-log.md) |
| D78 | log; runbook *Backup and restore* |  | none | held. By review, **BROKEN**: [old-backups](../bugs/old-backups.md), [big-log](../bugs/big-log.md), [slow-restore](../bugs/slow-restore.md) |
| D79 | protocol *Taking over* | **Weaker:** parts rest on the operator. | none | held |
| D80 | protocol *Founding*, *Foreign nodes* |  | none | held |
| D81 | api; protocol *The log* |  | audit | held (audit) |
| D82 | api |  | none | held. By review, **BROKEN**: [replayed-key](../bugs/replayed-key.md) |
| D83 | api; `--help` |  | none | held |
| D84 | watching *Finding a flow* |  | audit (mapping, owner) | held |
| D85 | watching *Auditing* |  | audit (no false alarm) | held for false alarms (audit); a real conflict not checked |
| D86 | watching *The NAT log* |  | audit (deaths only) | **BROKEN** ([who-damaged](../bugs/who-damaged.md)); held for missing and short files. By review, **BROKEN**: [who-clock](../bugs/who-clock.md), [who-refounded](../bugs/who-refounded.md) |
| D87 | watching *The NAT log* |  | audit (120 flows) | held (audit); a slow disk not checked |
| D88 | watching *Metrics* |  | audit (a switch's) | held for `/readyz` |
| D89 | watching; alerts.yml |  | none | held: all 42 exist |
| D90 | watching; failures |  | none | held for refusals, silent next hops, full links and `cut off`; the page not checked |
| D91 | alerts.yml; failures |  | none | not checked |
| D92 | audit *The promises*; scenarios |  | audit; every scenario | held for crashes (audit); growth not checked. By review, **BROKEN**: [endless-catch-up](../bugs/endless-catch-up.md), [log-metrics-port](../bugs/log-metrics-port.md) |
| D93 | scenarios; audit; README |  | their own planted defects | not checked |

## Can the cases fail?

`--record-catches` adds a run on a build that has the bugs.

<!-- catches -->

| commit | case | stands for | outcome | what it saw first |
| --- | --- | --- | --- | --- |
| 8a53ebb8 | `fleet:bad-link` |  | fails | with the path broken, the switches' readiness is [True, True, True] |
| 8a53ebb8 | `fleet:blip` |  | fails | 10 s after the links are back, 4 serve, with [256, 256, 256, 256] slots |
| 8a53ebb8 | `fleet:dead-switch` | kept-udp | fails | 182470 of 883496 new flows were refused while it was dead |
| 8a53ebb8 | `fleet:flap` |  | fails | after six crashes, 3 serve, with [54, 40, 34] slots |
| 8a53ebb8 | `fleet:long-blip` |  | fails | 10 s after the links are back, 1 serve, with [1024] slots |
| 8a53ebb8 | `fleet:outage` | last-voters, leaderless-switch | fails | whether switch 0 is ready 20 s after its crash |
| 8a53ebb8 | `fleet:rack-rounds` |  | fails | in round 3 the scale exits with 2 |
| 8a53ebb8 | `fleet:rack` | kept-udp | fails | from 45 s after the rack was lost, 10516 of 21066 DNS queries were refused |
| 8a53ebb8 | `fleet:short-scale` |  | fails | when the scale has ended, 5 serve, with [23, 22, 41, 20, 22] slots |
| 8a53ebb8 | `blind-scale` |  | fails | scale 3: 0 operation 2, scale 3: complete after 27.5 ms moved 0 flows in 21 slots; longest hold 0.2 ms; 0 moves aborted |
| 8a53ebb8 | `congestion-marks` |  | fails | an outer 3 and an inner 2 leave as [2] |
| 8a53ebb8 | `flow-kill` |  | **error** | json.decoder.JSONDecodeError: Expecting value: line 1 column 1 (char 0) (exit code 1) |
| 8a53ebb8 | `fragments` |  | fails | in the order (0, 1), [] bytes pass |
| 8a53ebb8 | `removed:backend` |  | **error** | RuntimeError: the case proves nothing: ferry config remove-backend 198.51.100.1:80 172.16.0.1:8080: 2 error: unrecognized subcommand 'remove-backend' (exit code 1) |
| 8a53ebb8 | `removed:tenant` |  | **error** | RuntimeError: the case proves nothing: error: unexpected argument '--force' found (exit code 1) |
| 8a53ebb8 | `revisions` |  | fails | 20 edits at once exit with {0, 2}, and 3 are in force |
| 8a53ebb8 | `route-mtu` |  | **error** | RuntimeError: the case proves nothing: error: ferry.toml: TOML parse error at line 17, column 1 (exit code 1) |
| 8a53ebb8 | `who:whole-seconds` |  | fails | 0 of 50 are named, as in: (3, "Nobody is known to have had it.\nThis is not certain: no log speaks for the time from 2027-01-08T15:06:58.107Z to 2027-01-08T15:07:00.000Z.\nThis goes by a clock that no |
| 8a53ebb8 | `witnesses:forgotten` |  | fails | whether every slot has stayed with its owner |
| 8a53ebb8 | `witnesses:rewound` | rewound-log | fails | the old owner passed 2600 packets in slots that had gone to another |

<!-- end of catches -->

The first finding of `fleet:rack-rounds` at 8a53ebb8 was the case's own error, since a scale may rightly be refused once the rack is gone. In rounds 5 and 7 that tier also ended with 12 or 13 slots on one instance and 28 or 29 on another.
The four errors are cases whose commands or settings that build lacks.

### At 2514181

These cases stand for bugs, and were run on a build that has them, on four cores of a busy machine. A first run put up to twelve cases on a core, and nine were run again with fewer:
`descriptors` and `late-dns:fuller` had missed their bugs, and the others had ended as errors or failed for want of a core. So a high `--crowd` can mislead either way.

| case | stands for | at 2514181 | what it saw first |
| --- | --- | --- | --- |
| `keys:much-later` | [replayed-key](../bugs/replayed-key.md) | fails | it gets 409 {'error': 'there is no operation 2 among the recent ones'} |
| `in-force` | [in-force](../bugs/in-force.md) | fails | the switches pass [0, 0, 100] of 100 from that peer, after: warning: edge.peers: not all of 127.0.0.66/32 may still send as tenants, which harms any connection that depends on it The configuration is  |
| `late-dns:two-deaths` | [late-dns](../bugs/late-dns.md) | fails | 16000 queries, then 16000 more: 2670 answers to the first reach another client |
| `late-dns:fuller` | [late-dns](../bugs/late-dns.md) | fails | 56000 queries, then 12233 more: 3589 answers to the first reach another client |
| `late-dns:full` | [late-dns](../bugs/late-dns.md) | fails | 50000 queries, then 31926 more: 5463 answers to the first reach another client |
| `heir-streams:forged` | [crowded-stream](../bugs/crowded-stream.md) | fails | 319 streams, 59996 new flows: 156 packets reach another client |
| `heir-streams:crowded` | [crowded-stream](../bugs/crowded-stream.md) | fails | 2,000 streams, 64000 new flows: 2000 packets reach another client |
| `late-switch` | [late-switch-loss](../bugs/late-switch-loss.md) | fails | 98 of 200 packets of flows that were opened meanwhile arrive |
| `late-switch-remap:minutes` | [late-switch-remap](../bugs/late-switch-remap.md) | fails | of 100 flows, 48 got another port with no word, and 0 were refused |
| `late-switch-remap` | [late-switch-remap](../bugs/late-switch-remap.md) | fails | of 100 flows, 55 got another port with no word, and 0 were refused |
| `woken-owner` | [woken-owner](../bugs/woken-owner.md) | fails | packets that it sent under its old mappings, 1.8 s after its successor began: [53, 53, 0, 0, 0, 221] |
| `woken-owner:in-a-call` | [woken-owner](../bugs/woken-owner.md) | fails | 6 packets left the fenced worker after its successor had begun |
| `flood:full-pool` | [dear-refusal](../bugs/dear-refusal.md) | fails | at worst, 0 of 200 new connections to another VIP pass |
| `flood:scan` | [port-scan](../bugs/port-scan.md) | fails | at worst, 0 of 200 new connections of another tenant pass |
| `flood:udp` | [syn-flood](../bugs/syn-flood.md) | fails | at worst, 0 of 200 new connections to another VIP pass |
| `flood:syns` | [syn-flood](../bugs/syn-flood.md) | fails | at worst, 0 of 200 new connections to another VIP pass |
| `listener:defaults` | [listener-remap](../bugs/listener-remap.md) | fails | 100 of 100 mappings changed |
| `listener` | [listener-remap](../bugs/listener-remap.md) | fails | 100 of 100 mappings changed |
| `busy-link:late-hop` | [egress-drops](../bugs/egress-drops.md) | fails | 1813 are lost, and just after each move [295, 255, 304, 323, 118, 215, 303]; the tier counts 1813 as full_link |
| `busy-link` | [egress-drops](../bugs/egress-drops.md) | fails | 1980 are lost, and just after each move [315, 258, 232, 306, 445, 265, 159]; the tier counts 1980 as full_link |
| `busy-link:stall` | [egress-drops](../bugs/egress-drops.md) | fails | with its instance frozen for 1 s, 3307 are lost; the tier counts 3307 as full_link |
| `busy-link:short-stall` | [egress-drops](../bugs/egress-drops.md) | fails | with its instance frozen for 0.3 s, 589 are lost; the tier counts 589 as full_link |
| `shared-core` | [shared-core](../bugs/shared-core.md) | fails | the longest wait was 3814 ms, and 0 packets were shed |
| `linux:dead-backend` | [retired-backend](../bugs/retired-backend.md) | fails | they get {'none': 55, '172.16.0.2': 45} |
| `linux:retired-backend` | [retired-backend](../bugs/retired-backend.md) | fails | they get {'172.16.0.3': 42, '172.16.0.2': 58} |
| `linux:reused-port` | [reused-port](../bugs/reused-port.md) | fails | 54 of 150 busy connections broke |
| `linux:half-close` | [half-close](../bugs/half-close.md) | fails | the answer is None |
| `linux:blind-reset` | [blind-reset](../bugs/blind-reset.md) | fails | 1 of 8 idle connections were reset |
| `rot:timeout` | [damaged-disk](../bugs/damaged-disk.md) | fails | the damage is on ['log-0', 'log-1', 'log-2'] |
| `rot` | [damaged-disk](../bugs/damaged-disk.md) | fails | the damage is on ['log-0', 'log-1', 'log-2'] |
| `bad-backup` | [damaged-disk](../bugs/damaged-disk.md) | fails | backup: (0, 'Saved the log, up to batch 1039, in saved.'); restore: (1, 'error: malformed: Serde Deserialization Error: Serde Deserialization Error') |
| `read-only` | [read-only-disk](../bugs/read-only-disk.md) | fails | status: error: no leader answered: 127.9.1.1:14025: operation timed out |
| `slow-restore` | [slow-restore](../bugs/slow-restore.md) | fails | after 60.1 s, restore has exit code None: |
| `big-log` | [big-log](../bugs/big-log.md) | fails | backup: error: --log: no answer; check the addresses, and that two of the members vote |
| `catch-up` | [endless-catch-up](../bugs/endless-catch-up.md) | fails | within 30 s of the cut's end, it lacks 70 versions |
| `far-path:past-the-deadline` | [unanswered-release](../bugs/unanswered-release.md) | fails | 30000 of 30,000 arrive, and 347 just after a later one |
| `many-hops:two` | [many-hops](../bugs/many-hops.md) | fails | in 9 rescales 159 packets are lost, 427 take over 50 ms, and the slowest 86 ms |
| `many-hops` | [many-hops](../bugs/many-hops.md) | not run |  |
| `nat-log` | [who-damaged](../bugs/who-damaged.md) | fails | file 0 without a flow's line: 2 wrong, 0 unsure |
| `clock` | [who-clock](../bugs/who-clock.md) | fails | of a flow that lived: (1, 'Nobody had it.') |
| `squat` | [squatted-ports](../bugs/squatted-ports.md) | fails | it holds 8 of 8 ports; after a lull and a drain, [496, 496, 496, 496, 496] of 2,000 pass |
| `descriptors` | [no-descriptors](../bugs/no-descriptors.md) | fails | beside 1500 connections, 77 of 200 flows pass |
| `hoard` | [log-metrics-port](../bugs/log-metrics-port.md) | fails | log-0 had 3606 MB, after 2000 connections |
| `viewer` | [viewer-stalls-leader](../bugs/viewer-stalls-leader.md) | fails | a killed instance waited 40.0 s for its first successor; the viewer got {200: 20570} |
| `cancel` | [open-move](../bugs/open-move.md) | fails | after 100 s, cancel has exit code None: |
| `open-move` | [open-move](../bugs/open-move.md) | fails | instance 0 has not left after 100.1 s |
| `down-elsewhere` | [down-deletes-keys](../bugs/down-deletes-keys.md) | fails | No tier was running in site. |
| `long-wait:frozen-minutes` | [long-wait-remap](../bugs/long-wait-remap.md) | fails | after 135 s, 100 of 100 mappings and 31 of 100 backends changed |
| `long-wait:minutes` | [long-wait-remap](../bugs/long-wait-remap.md) | fails | after 135 s, 58 of 100 mappings and 14 of 100 backends changed |
| `long-wait:frozen` | [long-wait-remap](../bugs/long-wait-remap.md) | fails | after 16 s, 100 of 100 mappings and 33 of 100 backends changed |
| `long-wait:deaf` | [long-wait-remap](../bugs/long-wait-remap.md) | fails | after 16 s, 61 of 100 mappings and 17 of 100 backends changed |
| `long-wait` | [long-wait-remap](../bugs/long-wait-remap.md) | fails | after 16 s, 51 of 100 mappings and 17 of 100 backends changed |
| `late-replies:long` | [late-reply](../bugs/late-reply.md) | fails | after 16 s, 0 of 1,000 arrive |
