# The audit's results

Runs of [the audit](../../audit/README.md) since efad086, and of the suites beside it. [The ledger](audit-runs.md) has the older ones.

## The result

Up to 8a53ebb8, the latest runs were [three of 30 minutes](#thirty-minutes-at-a841be38), **of which one passed**, and those of [`make promises`](promise-runs.md#every-run), several of which failed. The longest series is older.
It tested **efad086**, in release builds, on virtual machines of eight cores with one run on each at a time. Every seed was fresh, no limit was changed, and no run was repeated.
**Eight of ten runs passed, and two failed** on successors that came late. They had 84 million packets, 5,795 operations and 2,500 faults.
No packet was doubled, reordered or changed, no flow was remapped, and no port or slot had two owners. Naps and handshakes have changed since, so the audit was [repeated at 883e1e7](#again-at-883e1e7).

| transport | options | seed | minutes | operations | faults | stolen | stalled | longest delay | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rings | `--shared-hosts 1` | 533455 | 12 | 525 | 245 | 15% | 4.7% | 33 ms | pass |
| rings | `--shared-hosts 1 --at-rings` | 414315 | 12 | 659 | 267 | 9% | 2.7% | 33 ms | pass |
| mixed | `--shared-hosts 2 --at-release` | 647814 | 12 | 475 | 211 | 2% | 0.7% | 30 ms | pass |
| mixed | `--shared-hosts 2 --pps 16000 --flows 6000` | 37696 | 12 | 526 | 234 | 6% | 1.4% | 31 ms | pass |
| UDP | | 553212 | 12 | 511 | 221 | 15% | 4.6% | 32 ms | **fail** |
| UDP | `--at-release` | 422452 | 12 | 489 | 231 | 13% | 3.4% | 29 ms | pass |
| UDP | `--at-leader` | 903395 | 12 | 588 | 220 | 8% | 1.6% | 32 ms | pass |
| UDP | `FERRY_FABRIC=udp` `--shared-hosts 2 --narrow` | 120394 | 12 | 583 | 241 | 10% | 1.8% | 32 ms | pass |
| UDP | | 22261 | 15 | 701 | 319 | 14% | 4.3% | 31 ms | **fail** |
| UDP | | 379801 | 15 | 738 | 311 | 11% | 2.7% | 31 ms | pass |

*Stolen* is the share of the cores' time that the kernel says the host took, and *stalled* the share of the run in which some core was. The longest delay leaves out packets
with a fault on their path, stalls, and waits for a core. In all, 202 packets took over 50 ms with only a stall to excuse them.

- **Both failures were Ferry's.** In 553212 an instance froze, and 0.9 s later every instance was cut off from every coordinator for 7 s. The leader then named only a successor that it heard.
  So the slots were inherited 0.2 s after the cut healed, 8.1 s after the freeze, and 695 packets had no answer after one was due.
  In 22261 the same cut lasted 5.1 s, the successors came after 5.2 s, and 238 packets had none. That case has since been [mended](../bugs/late-heirs.md), and [failures.md](../../docs/failures.md#where-five-seconds-is-not-kept) lists those that are left.
- **Memory and descriptors did not grow.** Only the two longer runs judged that for a node of every kind.
- **The runs are light, unpinned, and each on one machine.** No worker is near its limit, so they reach neither shedding nor redirects. The last runs across machines were [of d8808e3](audit-runs.md#the-result-at-d8808e3).

Ferry's own checkers ran beside it, on the same commit. Half of each row but the last is on rings, and half on UDP.

| what | passed | the rest |
| --- | --- | --- |
| simulator, seeds of every kind | 99,997 of 100,000 | Three of the 20,000 that overload had a packet that was late: 51, 56 and 255 ms. |
| `make faults` | 100 of 100 | |
| `make matrix` | 200 of 200 | |
| `make corners` | 179 of 180 | A scale left the busiest instance with 1.34 times the mean. |
| `rescale-busy`, `far-pair`, `uneven-paths` | 30 of 30 | |
| `rescue`, on eight cores | **0 of 10** | It settled in 2.5 to 8.1 s, and packets waited for up to 13 s. Workers that share a core shed nothing. |
| an overloaded rescale with late switches, under faults | 21 of 24 | Up to 174 packets were shed just after the source was killed, and the judge has no excuse for that. |
| `make mutants` | 447 of 454 | Seven rules' tests passed without them. All seven have had new tests since. |

None of these doubled, reordered or misdelivered a packet. [The ledger](audit-runs.md#beside-the-audit-at-efad086) traces each failure, and has the older runs.

### Again at 883e1e7

The first eight rows' options ran again on the product as it was at **883e1e7**, for 6 minutes each, on the same kind of machine. In the table's order, the fresh seeds were 9931666, 7738235, 2451790, 4767550, 7323402, 6057508, 8750529 and 1649878.
**All eight passed,** with 33 million packets, 2,196 operations and 887 faults. The longest delay was 31 ms, and no packet needed a stall to excuse it. A first start of each stopped within seconds, before any fault, as the machines had no `ethtool`.
These runs are too short to judge growth, and nothing had yet mended the late successors above.

Beside them, **two of the simulator's 91,200 fresh seeds failed:**

- 1999003503, one of the 15,200 that overload, held a slot for 54.9 ms. A next hop was dead, one switch was down and the other was cut off. The cause was [a long turn](../bugs/long-turn.md), and is mended.
- 1000000099019586, one of the 76,000 others, had a successor refuse a new UDP flow 1.62 s after it began to serve, where the timeout was 1 s and 1.55 s is allowed. The cause was [a slow reading of a clock](../bugs/long-quarantine.md), and is mended unless the switch is that far away.

### Since then

Every run of [`make promises`](../../tools/promises/README.md#the-check) that is recorded adds its audits here, the failed ones too.

<!-- runs -->

| commit | run | stolen | verdict |
| --- | --- | --- | --- |
| 83a0dbd | seed 177416, for 3m, with options `(none)` | not read | **fail**: wrongly refused: 1 times |
| 7854862 | seed 9082, for 3m, with options `--shared-hosts 2 --narrow` | 0.0% | pass |
| 7854862 | seed 48793, for 3m, with options `(none)` | 0.0% | **fail**: wrongly refused: 1 times |
| b054766 | seed 345619, for 2m, with options `--shared-hosts 2 --narrow` | 0.0% | pass |
| b054766 | seed 15062, for 2m, with options `--shared-hosts 1 --at-rings` | 0.0% | pass |
| b054766 | seed 285594, for 2m, with options `(none)` | 0.0% | pass |
| a95793d | seed 560586, for 8m, with options `(none)` | not read | pass |
| a95793d | seed 344877, for 8m, with options `--shared-hosts 1 --at-rings` | not read | pass |
| 069545a | seed 625989, for 5m, with options `--shared-hosts 2 --narrow` | 0.0% | **fail**: lost: 2 times |
| 069545a | seed 87704, for 5m, with options `--shared-hosts 1 --at-rings` | 0.0% | **fail**: lost: 7 times |
| 069545a | seed 597415, for 5m, with options `(none)` | 0.0% | pass |
| fea032f | seed 631682, for 5m, with options `--shared-hosts 2 --narrow` | 0.0% | pass |
| fea032f | seed 470084, for 5m, with options `--shared-hosts 1 --at-rings` | 0.0% | pass |
| fea032f | seed 898677, for 5m, with options `(none)` | 0.0% | pass |
| 6604b81c | seed 938839, for 5m, with options `--shared-hosts 2 --narrow` | 0.0% | **no verdict**: it did not end |
| 6604b81c | seed 255658, for 5m, with options `--shared-hosts 1 --at-rings` | 0.0% | **fail**: paused: 35 times |
| 6604b81c | seed 247267, for 5m, with options `(none)` | 0.0% | **fail**: lost: 7 times; paused: 485 times |
| 62e40205 | seed 938839, for 5m, with options `--shared-hosts 2 --narrow` | 0.8% | pass |
| f4ce3af3 | seed 938839, for 5m, with options `--shared-hosts 2 --narrow` | 4.0% | pass |
| ad05ac8d | seed 247267, for 5m, with options `(none)` | 0.0% | pass |
| ad05ac8d | seed 255658, for 5m, with options `--shared-hosts 1 --at-rings` | not read | pass |
| 950b9b53 | seed 627933, for 5m, with options `--shared-hosts 2 --narrow` | 0.0% | **fail**: lost: 6 times |
| 950b9b53 | seed 33400, for 5m, with options `--shared-hosts 1 --at-rings` | 0.0% | **fail**: paused: 547 times |
| 950b9b53 | seed 168990, for 5m, with options `(none)` | 0.0% | **fail**: lost: 19 times |
| 3545aa52 | seed 145449, for 5m, with options `--shared-hosts 2 --narrow` | 0.0% | **fail**: lost: 24 times; late successor: 12 times |
| 3545aa52 | seed 899486, for 5m, with options `--shared-hosts 1 --at-rings` | 0.0% | **fail**: lost: 2 times |
| 3545aa52 | seed 147555, for 5m, with options `(none)` | 0.0% | **fail**: lost: 1 times |
| c11fecbb | seed 48675, for 5m, with options `--shared-hosts 2 --narrow` | 0.1% | **fail**: lost: 40 times |
| c11fecbb | seed 301730, for 5m, with options `--shared-hosts 1 --at-rings` | 0.1% | pass |
| c11fecbb | seed 955600, for 5m, with options `(none)` | 0.1% | pass |
| 6c20f9a1 | seed 481192, for 5m, with options `--shared-hosts 2 --narrow` | 0.3% | **fail**: lost: 372 times |
| 6c20f9a1 | seed 464410, for 5m, with options `--shared-hosts 1 --at-rings` | 0.4% | pass |
| 6c20f9a1 | seed 252937, for 5m, with options `(none)` | 0.3% | **fail**: lost: 34 times; late successor: 105 times |
| 9109b9fe | seed 287418, for 5m, with options `--shared-hosts 2 --narrow` | 16.6% | **fail**: remapped: 2 times; lost: 89 times; wrongly reset: 2 times |
| 9109b9fe | seed 792040, for 5m, with options `--shared-hosts 1 --at-rings` | 16.7% | **fail**: lost: 12 times |
| 9109b9fe | seed 569748, for 5m, with options `(none)` | 16.0% | **fail**: lost: 321 times; late successor: 1 times |
| 21363723 | seed 230827, for 5m, with options `--shared-hosts 2 --narrow` | 0.0% | pass |
| 21363723 | seed 869267, for 5m, with options `--shared-hosts 1 --at-rings` | 0.0% | pass |
| 21363723 | seed 126542, for 5m, with options `(none)` | 0.0% | pass |
| 596020bf | seed 265170, for 5m, with options `--shared-hosts 2 --narrow` | 1.6% | **fail**: late successor: 2006 times |
| 596020bf | seed 120170, for 5m, with options `--shared-hosts 1 --at-rings` | 1.4% | pass |
| 596020bf | seed 190794, for 5m, with options `(none)` | 1.3% | pass |
| a2a8ebea | seed 577136, for 5m, with options `--shared-hosts 2 --narrow` | 0.2% | **fail**: lost: 212 times |
| a2a8ebea | seed 339744, for 5m, with options `--shared-hosts 1 --at-rings` | 0.3% | **fail**: lost: 1 times |
| a2a8ebea | seed 449132, for 5m, with options `(none)` | 0.2% | **fail**: lost: 89 times |
| a841be38 | seed 480993, for 5m, with options `--shared-hosts 2 --narrow` | 0.0% | **fail**: lost: 7 times |
| a841be38 | seed 572670, for 5m, with options `--shared-hosts 1 --at-rings` | 0.0% | **fail**: lost: 17 times; late successor: 5 times |
| a841be38 | seed 791670, for 5m, with options `(none)` | 0.0% | **fail**: lost: 263 times |
| 3f87e58f | seed 100504, for 5m, with options `--shared-hosts 2 --narrow` | 0.1% | **fail**: lost: 63 times |
| 3f87e58f | seed 892133, for 5m, with options `--shared-hosts 1 --at-rings` | 0.1% | **fail**: lost: 1 times |
| 3f87e58f | seed 453210, for 5m, with options `(none)` | 0.1% | **fail**: lost: 15 times; late successor: 2 times |
| 2d9b32af | seed 13861, for 5m, with options `--shared-hosts 2 --narrow` | 0.1% | **fail**: lost: 86 times; late heir: 1 times |
| 2d9b32af | seed 188652, for 5m, with options `--shared-hosts 1 --at-rings` | 0.1% | **fail**: corrupted: 1 times; late heir: 4 times |
| 2d9b32af | seed 259295, for 5m, with options `(none)` | 0.1% | pass |
| d0d3e2ec | seed 805899, for 5m, with options `--shared-hosts 2 --narrow` | 0.1% | **fail**: lost: 1112 times; corrupted: 4742 times |
| d0d3e2ec | seed 110603, for 5m, with options `--shared-hosts 1 --at-rings` | 0.1% | pass |
| d0d3e2ec | seed 32197, for 5m, with options `(none)` | 0.1% | **fail**: lost: 7 times; paused: 943 times |
| 0cc028f5 | seed 275860, for 5m, with options `--shared-hosts 2 --narrow` | 0.2% | **fail**: remapped: 5 times; lost: 174 times; wrongly reset: 5 times |
| 0cc028f5 | seed 177415, for 5m, with options `--shared-hosts 1 --at-rings` | 0.3% | **fail**: remapped: 3 times; retired and given out: 1 times |
| 0cc028f5 | seed 581325, for 5m, with options `(none)` | 0.2% | pass |
| fb25394a | seed 370513, for 5m, with options `--shared-hosts 2 --narrow` | 19.2% | **fail**: lost: 481 times; wrongly reset: 6 times; late heir: 34 times |
| fb25394a | seed 231202, for 5m, with options `--shared-hosts 1 --at-rings` | 21.1% | **fail**: lost: 6 times; wrongly reset: 1 times; late heir: 2 times |
| fb25394a | seed 730008, for 5m, with options `(none)` | 19.1% | **fail**: lost: 387 times; wrongly reset: 2 times; paused: 164 times |
| c4185edd | seed 310153, for 5m, with options `--shared-hosts 2 --narrow` | 0.8% | **fail**: lost: 16 times; refused late: 165 times; paused: 25 times |
| c4185edd | seed 390070, for 5m, with options `--shared-hosts 1 --at-rings` | 0.8% | **fail**: refused late: 4 times; late heir: 3 times; paused: 252 times |
| c4185edd | seed 92754, for 5m, with options `(none)` | 0.7% | **fail**: refused late: 1 times; paused: 476 times |

<!-- end of runs -->

The record of seed 938839 was judged afterwards, and **fails**: paused 3,587 times, lost 1,266 times, and a late successor 6 times. [The promises](promise-runs.md#every-run) say why each run at 6604b81c failed.
Its two later runs were started by hand, on eight cores of a busy machine, with the fix of [slow-search](../bugs/slow-search.md): the first lacked one of its four parts. What was stolen is that of the whole machine.
The runs at ad05ac8d were made by themselves, on eight cores, after the fix of [late-answer](../bugs/late-answer.md#tests) and before its review. That of seed 247267 ended before the two faults under which it had failed.

**All three runs at 950b9b53 failed,** in 9 million packets and 267 faults. None doubled, reordered or changed a packet, remapped a flow, or gave a port or a slot two owners.
Seed 168990 lost 19 packets in silence, most likely [shed after a stall](../bugs/stall-sheds.md). Seed 33400 had [two switches out, through which every answer to a barrier ping came](../bugs/late-answer.md).
The six that seed 627933 "lost" were refused late, [for want of a core](../bugs/core-wait.md).

**All three runs at 3545aa52 failed too,** in 9 million packets and 293 faults. None doubled, reordered, changed or paused a packet, remapped a flow, or gave a port or a slot two owners.
Each of the 27 "lost" packets and 12 "late successors" was refused, but after 64 ms to 1.9 s. All but 10 ms of that was a fault on its path, a stall, or [a wait for a core](../bugs/core-wait.md), which the audit does not take off a refusal's delay.

**One of the three runs at c11fecbb failed,** with seed 48675. Each of its 40 "lost" packets was refused, but up to 555 ms later than the faults on its path allow. All but 8 ms of that was a stall or [a wait for a core](../bugs/core-wait.md).

**Two of the three runs at 6c20f9a1 failed.** Each tier shared two cores, one of which was stalled for a sixth of the run. Neither doubled, reordered, changed or paused a packet, remapped a flow, or gave a port or a slot two owners.

- Seed 481192 **lost 360 packets in silence** within 170 ms, about 0.6 s after two switches woke from a freeze of 6 s. One instance was on all the paths that were read, and was stalled or waited for a core in all but 3 ms of that time.
  They were most likely [shed](../bugs/stall-sheds.md), but the audit did not yet record that count. Its other 12 were refused late.
  At 9109b9fe the same seed lost 6 in silence after the same freeze, and their switch counted 11 as shed just then.
- Seed 252937 had 34 "lost" packets and 105 "late successors". Of those, 122 were refused up to 84 ms later than the faults on their path allow, and all but 5 ms of that was a stall or [a wait for a core](../bugs/core-wait.md).
  The other 17 were sent 71 to 93 ms before an instance was killed that owned their slots or was taking them over, while every node on their way waited for a core for most of that time. So they most likely died with it. The audit allows 50 ms and stalls for that.

**All three runs at 9109b9fe failed.** Each tier shared two cores, of which the host took a sixth, and one was stalled for a third of the run. None doubled, reordered, changed or paused a packet, or gave a port or a slot two owners.

- Seed 287418 reports **two flows remapped and wrongly reset, and that is the audit's error.** Each had sent only a SYN when its owner was killed. The client was seconds behind with its reading, and so sent the SYN again.
  The successor opened a flow for that, [as it must](../../docs/design/failover.md#tcp), and reset the server's answer to the first. No answer to either SYN left the tier, so the client had no connection to be remapped.
  The checker allowed this only for a connection that was established, and now has a rule for a handshake too. Judged again, the record has no remap and no wrong reset. It still fails for its 89 losses.
  A second reader then [narrowed that rule](../../audit/README.md#can-it-fail). This record was not judged again after that.
- Seed 569748 **lost 309 packets in silence:** about 60% of what one switch got for one instance in the 200 ms after that switch woke from a freeze of 3.9 s. That instance waited for a core in nine tenths of that time. So they were most likely [shed](../bugs/stall-sheds.md).
- The other 113 "lost" packets and the "late successor" were refused, up to 438 ms later than the faults on their path allow. All but 14 ms of that was a stall or [a wait for a core](../bugs/core-wait.md).

Three more runs of 5 minutes on that product, on two cores each, tried the audit's new count of what is shed. **All three failed:** seed 481192 with `--shared-hosts 2 --narrow` "lost" 12 packets, seed 569748 lost 3, and seed 168990 lost 5.
Six were shed, as above. The rest were refused late, for want of a core.

A first trial of `--long-faults` on the same product passed: seed 78153, on UDP, for 6 minutes at idle priority on busy cores.

**All three runs at 21363723 passed,** in 9 million packets and 305 faults. Each tier shared two cores, from which nothing was stolen. The switches shed nothing, and the longest delay with no fault or stall in its way was 26 ms.

Four more runs of 5 minutes on that product were made at once, on four cores each, with under 0.1% stolen. Seed 805532 with `--at-leader` passed. **All three with `--long-faults` failed.** None was repeated, or tried on an earlier build.

- Seed 435957, on UDP, had **a late successor 18,911 times, because the log gave no reply for 11.5 s after its last fault had ended.** Two members had been cut off from the third for 14 s and frozen for 11 s, and one of the two cut off from all for 15 s.
  An instance that was killed meanwhile had its successors after 7 s. The log answered again about 26 s after the cuts began, because etcd's connections between members wait out TCP's back-off: see [log-backoff](../bugs/log-backoff.md).
- Seed 693867, with `--shared-hosts 1`, had a late successor 289 times, up to 7.6 s after a death. A member of the log came back with an old disk, and had not begun its copy when another was killed 0.54 s later.
  So the log had no majority for 4.8 s, while the audit took that member for a voter. Successors came 2.2 s after the log was back. That fits [late-heirs](../bugs/late-heirs.md).
- Seed 852016, with `--shared-hosts 2 --narrow`, "lost" one packet, which was refused after 112 ms. It was sent 0.5 s after its switch woke from a freeze of 11.8 s. That fits [backlog-delays-others](../bugs/backlog-delays-others.md).

**One of the three runs at 596020bf failed.** In 9 million packets and 293 faults none lost, doubled, reordered, changed or paused a packet, remapped a flow, or gave a port or a slot two owners. The switches shed nothing.

- Seed 265170 had a late successor 2,006 times. For 4.5 s nothing reached a host that had two instances and one switch of three, and their successors began 5.6 to 5.7 s after that cut did. The fault and the times are those of [half-deaf](../bugs/half-deaf.md).
  The report names only the first of those packets.

**Seed 435957 passed with the fix of [log-backoff](../bugs/log-backoff.md#review).** It ran once, by hand, on the product at 596020bf with the mended etcd: 5 minutes on UDP with `--long-faults`, on four cores, with 3 million packets and 69 faults. What was stolen was not read.
It drew the same cuts and freeze of the log, and the coordinators' last complaint came before the last cut healed. An instance was killed 1.9 s after that healing, and no successor was late.

**All three runs at a2a8ebea failed,** in 9 million packets. Each tier shared two cores, one of which was stalled for over a sixth of the run. None doubled, reordered, changed or paused a packet, remapped a flow, gave a port or a slot two owners, or had a late successor.

- Seed 449132 **lost 62 packets in silence** within 16 ms, all for one instance. The three switches counted 90 as shed just then. Their paths were stalled or waited for a core in at least 190 ms of the next 200. So they were most likely [shed](../bugs/stall-sheds.md).
- Its other 27, the 212 of seed 577136 and the one of seed 339744 were all refused, up to 884 ms later than the faults on their path allow. All but 19 ms of each was such a fault, a stall or [a wait for a core](../bugs/core-wait.md).
  The latest came in the six seconds after two long cuts had healed.

**All three runs at a841be38 failed,** in 9 million packets and 291 faults. Each tier shared two cores, one of which was stalled for about a tenth of the run. None doubled, reordered, changed or paused a packet, remapped a flow, or gave a port or a slot two owners.

- Seed 791670 **lost 247 packets in silence** within 0.8 s, for two instances, and the switches counted 377 as shed in the run. Seed 572670 **lost 10** in the same second, on other cores, and its switches shed 43. Each packet's own switch shed just then. The 247 include 29 whose flows had no refusal until 17 s or more later.
  Their paths, where that was read, were stalled or waited for a core in at least 184 ms of the next 200. So they were most likely [shed](../bugs/stall-sheds.md). Why both tiers were short of their cores at once was not traced.
- The other 30 "lost" packets and the five "late successors" were refused, up to 320 ms later than the faults on their path allow. All but 4 ms of each was such a fault, a stall or [a wait for a core](../bugs/core-wait.md).

**All three runs at 3f87e58f failed,** in 8.6 million packets and 295 faults. Each tier shared two cores, one of which was stalled for a fifth of the run, and other tiers ran on them for the first minute. None doubled, reordered, changed or paused a packet, remapped a flow, or gave a port or a slot two owners. The switches shed nothing.
All 79 "lost" packets and both "late successors" were refused, up to 172 ms later than the faults on their path allow, and 20 of the 81 were sent in that minute. All but 7 ms of each was such a fault, a stall or [a wait for a core](../bugs/core-wait.md).

### Thirty minutes at 6c20f9a1

Three runs with `--long-faults` and fresh seeds were made at once, on eight cores each. Builds and tests at idle priority could use the cores of the first, and a checker those of the others. No run was repeated.
**Two failed, and the third proves too little.** They had 55 million packets, 3,831 operations and 1,485 faults, of which 178 lasted about 9 s or more.
None doubled, reordered or changed a packet, remapped or wrongly reset a flow, or gave a port or a slot two owners. Every "lost" packet was refused, but late.

| transport | options | seed | operations | faults | stolen | longest delay | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| UDP | | 943709 | 1,315 | 518 | 4.1% | 527 ms | **fail**: paused 680 times, lost 3 times, a late successor once |
| rings | `--shared-hosts 1` | 328076 | 1,204 | 467 | 4.5% | 34 ms | **proves too little**: it broke no promise, but judged only the log's growth |
| mixed | `--shared-hosts 2 --narrow` | 597890 | 1,312 | 500 | 4.2% | 397 ms | **fail**: paused 563 times, a late successor 489 times, lost 21 times, wrongly refused once |

Nothing grew in the run on UDP, which had a life of 20 minutes for each kind of node. On shared hosts no life is spared, so a run of 25 minutes or more there can hardly pass.

On UDP:
- 655 packets waited for up to 527 ms in moves whose barrier pings got no answer, while two switches of three were frozen. That fits [late-answer](../bugs/late-answer.md).
- 25 took up to 58 ms, and four refusals were up to 49 ms late. That was within 0.4 s of the end of a long freeze, once of a switch and once of the log.
  The first time they waited [behind that switch's backlog](../bugs/backlog-delays-others.md). The second time the log let a cut-off instance's slots move, and they waited [behind what came with those](../bugs/moved-backlog.md).

Mixed:
- **Successors came 5.5 to 5.7 s after a one-way cut began,** in which nothing reached two instances and a switch for 3.5 s. One of those instances dropped its flows half a second after the cut healed, and its slots were inherited 1.5 s later still.
  Of the 489 packets that were sent after a successor was due, most got no answer. That is [half-deaf](../bugs/half-deaf.md).
- **A switch's backlog took 1.75 s to leave** after a partition of 12 s, and 0.75 s after a one-way cut of 2.8 s, where 400 ms are promised. That delayed 544 later packets and the 21 refusals. The path was narrow, and the link went by datagram. Its rate fits [stale-pace](../bugs/stale-pace.md).
- One burst came over such a link at a packet a millisecond, with no move and no fault on its path, so that 13 packets took 51 to 58 ms. That fits the same bug.
- Six packets waited for up to 212 ms in a move as two switches were killed, which fits [late-answer](../bugs/late-answer.md).
- The refusal was of a ping to a server whose replies to a dead flow had waited in a switch that was cut off. By a reading of the code that made an [orphan](../../docs/design/failover.md#udp-and-echoes), which bars the server for a timeout from when it is processed.
  That is [late-orphan](../bugs/late-orphan.md). The audit allows for it in UDP, and not in echoes, and was left as it is.

With the fix of stale-pace, seed 597890 ran again with the same options, for 17 minutes on eight cores of which 0.1% was stolen. It **passed,** with 10 million packets, 267 faults and a longest delay of 29 ms. The late successors had come in the 21st minute.

### Thirty minutes at a841be38

Three runs with `--long-faults` and fresh seeds were made at once, on eight cores each. For the first three minutes, a simulator at idle priority could use four cores of the run on UDP. No run was repeated.
**One passed, and two failed,** on five refusals of new flows and on an instance's descriptors. They had 55 million packets, 3,831 operations and 1,519 faults, of which 185 lasted 9 s or more, not counting SIGTERM.
None lost a packet without an excuse, doubled, reordered, changed or paused one, remapped or wrongly reset a flow, gave a port or a slot two owners, or had a late successor. The switches shed nothing.

| transport | options | seed | operations | faults | stolen | longest delay | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| UDP | | 288503 | 1,317 | 532 | 0.2% | 31 ms | pass |
| rings | `--shared-hosts 1` | 795850 | 1,299 | 503 | 0.3% | 32 ms | **fail**: wrongly refused 4 times |
| mixed | `--shared-hosts 2 --narrow` | 470218 | 1,215 | 484 | 0.3% | 31 ms | **fail**: wrongly refused once, grew once |

Nothing grew in the run on UDP, which had a life of 20 minutes for each kind of node. The other two would have proved too little even with no finding, since no life is spared on shared hosts.

- **On rings, the successors of one death refused new UDP for 0.53 s beyond the timeout,** where D49 allows 0.15 s and the audit 0.5. Three refusals fell beyond the audit's allowance. Slots had been moving between the successors a second before, when a cut from the coordinators began.
  That is [a further way to long-quarantine](../bugs/long-quarantine.md#fix), and a2a8ebea has it too.
- The other two refusals, one in each run, were of pings. The same server had sent a reply to a dead flow of that slot during the quarantine, 8.14 s before, where the timeout is 8 s.
  That fits an [orphan](../../docs/design/failover.md#udp-and-echoes), and is within D49's 0.15 s. So it is most likely **the audit's error:** it allows for orphans in UDP, and not in echoes, and was left as it is.
- **An instance's descriptors rose by four,** in a process of ten minutes that was fenced meanwhile. The medians of its thirds were 74, 78 and 82, and single readings went from 53 to 95.
  Other processes of that instance had 91 and 94 within two minutes of their start, and on UDP one went from 84 to 85 in 21 minutes. So it is most likely no leak, but that is **not traced.**

The report on UDP gives 23 ms as the soonest successor after a kill. That instance had been cut off for 2.3 s when it was killed, and its slot silent for 2.0 s.

### The matrix at 3f87e58f

`make matrix` ran five at a time on twelve cores, while the check of the promises and other tests filled the other twenty. 0.2% was stolen. **It passed 98 of 100 on rings, and 77 of 100 on UDP.**
Each failure was a delay or a pause of over 50 ms, and the longest was 271 ms. None lost, doubled, reordered or remapped anything. Those on UDP came together, in the run's last minutes, and the runner was itself 8 to 33 ms late in them.

For diagnosis the 25 cells that had failed ran once more, on UDP and fresh seeds, with 28 cores to themselves. All passed, with delays of 39 ms at most. That fits [core-wait](../bugs/core-wait.md), but no waits were measured, and the first verdict stands.

`make faults`, `make corners` and `rescue` have not run since c11fecbb. One change to the product came after this run and the last check of the promises: the second half of [stale-heir](../bugs/stale-heir.md)'s fix, which only `make test` has run.

### The suites at c11fecbb

Ferry's own scenarios ran once, on fresh seeds, on 16 cores of an EPYC whose other 16 were full of builds and tests. No run was repeated. **505 of 515 passed.**
None lost a packet without an excuse, doubled, reordered or changed one, remapped or wrongly reset a flow, or gave a port or a slot two owners.

| what | passed | stolen from a run: median, most |
| --- | --- | --- |
| `make faults` | **104 of 110** | 1.4%, 6.4% |
| `make corners` | **178 of 180** | 0.5%, 7.2% |
| `make matrix` | 200 of 200 | 0.4%, 3.0% |
| `rescue` | **8 of 10** | 0.1%, 0.3% |
| `stall-at-60`, `rescale-busy` and `rescale-at-70`, on rings only | 15 of 15 | under 0.1%, 0.3% |

The first three ran four at a time, and the rest alone. Below are all the failures, and every run of the last two rows. The times are the longest delays.

| scenario | transport | seed | stolen | verdict | what it saw |
| --- | --- | --- | --- | --- | --- |
| `autoscaler` | rings | 1816200161 | 6.4% | **fail** | 53 ms: [heir-backlog](../bugs/heir-backlog.md) |
| `autoscaler` | rings | 2715678739 | 6.4% | **fail** | 116 ms: [heir-backlog](../bugs/heir-backlog.md) |
| `autoscaler` | rings | 1018684069 | 2.9% | **fail** | 66 ms: [heir-backlog](../bugs/heir-backlog.md) |
| `autoscaler` | UDP | 2429988963 | 1.1% | **fail** | 52 ms: [heir-backlog](../bugs/heir-backlog.md) |
| `autoscaler` | UDP | 4233879717 | 1.0% | **fail** | 67 ms: [heir-backlog](../bugs/heir-backlog.md) |
| `flood` | UDP | 1875630951 | 1.7% | **fail** | 52 ms: not traced |
| `slow-switches` | rings | 670138195 | 1.1% | **fail** | 83 ms: [late-answer](../bugs/late-answer.md) |
| `slow-switches` | UDP | 334714616 | 0.3% | **fail** | 86 ms: [late-answer](../bugs/late-answer.md) |
| `rescue` | rings | 2023586881 | 0.1% | **fail** | settled in 1.3 s; overloaded packets took 139 ms; moving slots shed 1.8% more: [uneven-shedding](../bugs/uneven-shedding.md) |
| `rescue` | rings | 3525790264 | 0.2% | pass | settled in 0.7 s; overloaded packets took 101 ms |
| `rescue` | rings | 838742231 | 0.1% | **fail** | settled in 0.7 s; overloaded packets took 136 ms; moving slots shed 2.3% more: [uneven-shedding](../bugs/uneven-shedding.md) |
| `rescue` | rings | 47358248 | 0.1% | pass | settled in 0.4 s; overloaded packets took 83 ms |
| `rescue` | rings | 3936840662 | 0.1% | pass | settled in 0.3 s; overloaded packets took 73 ms |
| `rescue` | UDP | 3630521317 | 0.0% | pass | settled in 0.6 s; overloaded packets took 90 ms |
| `rescue` | UDP | 3418392040 | 0.0% | pass | settled in 0.6 s; overloaded packets took 101 ms |
| `rescue` | UDP | 639414342 | 0.1% | pass | settled in 0.6 s; overloaded packets took 95 ms |
| `rescue` | UDP | 1921101985 | 0.1% | pass | settled in 1.9 s; overloaded packets took 110 ms |
| `rescue` | UDP | 2990217457 | 0.3% | pass | settled in 0.6 s; overloaded packets took 91 ms |
| `stall-at-60` | rings | 1283992784 | 0.0% | pass | nothing shed; 100 ms once the freeze excuses no more |
| `stall-at-60` | rings | 3653165263 | 0.0% | pass | nothing shed; 199 ms once the freeze excuses no more |
| `stall-at-60` | rings | 2949792352 | 0.0% | pass | nothing shed; 190 ms once the freeze excuses no more |
| `stall-at-60` | rings | 297691172 | 0.0% | pass | nothing shed; 65 ms once the freeze excuses no more |
| `stall-at-60` | rings | 323238189 | 0.1% | pass | nothing shed; 238 ms once the freeze excuses no more |
| `rescale-busy` | rings | 3777293588 | 0.1% | pass | nothing shed; 10 ms |
| `rescale-busy` | rings | 407513292 | 0.1% | pass | nothing shed; 2 ms |
| `rescale-busy` | rings | 3100379748 | 0.1% | pass | nothing shed; 3 ms |
| `rescale-busy` | rings | 3468277534 | 0.0% | pass | nothing shed; 1 ms |
| `rescale-busy` | rings | 734530990 | 0.3% | pass | nothing shed; 1 ms |
| `rescale-at-70` | rings | 1879966776 | 0.1% | pass | nothing shed; 1 ms |
| `rescale-at-70` | rings | 572594840 | 0.0% | pass | nothing shed; 2 ms |
| `rescale-at-70` | rings | 1644075370 | 0.0% | pass | nothing shed; 1 ms |
| `rescale-at-70` | rings | 1300150349 | 0.0% | pass | nothing shed; 1 ms |
| `rescale-at-70` | rings | 2783364457 | 0.0% | pass | nothing shed; 1 ms |

- **`autoscaler`** showed a new bug, and **`slow-switches`** a new way to an old one. The simulator shows both, so they need no stolen time.
- **`flood`** had one slot paused for 29 ms, and packets at rest took up to 31. The cores were 83% busy just then, with 1.2% stolen. That fits [core-wait](../bugs/core-wait.md), but waits for a core were not measured.
- **`rescue`** failed only on that share. Whether the tier or [the judge](../bugs/uneven-shedding.md#fix) is at fault is still not known, since the runner did not then record each packet's switch.
- **`stall-at-60`** is not among the shipped scenarios. It freezes one worker for 300 ms under 145,000 packets a second, and bounds no delay. The worker was 60 to 74% busy. The delays over half a second after the freeze fit [stall-sheds](../bugs/stall-sheds.md).

### Scenarios at 21363723

Each ran once on each transport, with its file's own seed, alone on 16 cores from which nothing was stolen. **All six runs passed.** The times are the longest delays off a faulted path.

| scenario | UDP | rings |
| --- | --- | --- |
| `smoke` | 1.0 ms | 1.8 ms |
| `update-race` | 8.4 ms | 5.3 ms |
| `owner-faults` | 31.1 ms, and successors after 2.09 s | 29.8 ms, and successors after 2.12 s |

## Review of the rule for a retransmitted SYN

Another instance's death excused nothing, and a client that had its answer could not simply go on. But five kinds of wrong record passed. Each is now caught, and has a test:

- An owner that was cut off changed the mapping itself, and died afterwards. A new mapping must now come no sooner than a successor can.
- The first handshake went on through the successor, after the successor had reset one packet of it.
- The port of a successor's first packet went to a second flow, and the death before both excused that. This was so for any flow.
- A port went to another flow 30 s after a retransmitted SYN, though a further copy had kept it.
- A late SYN of an established connection got a port that was in use.

The records of seeds 597890 and 943709, with 534 reopenings, have the same findings under the narrower rules.
The record does not say which packet a refusal answers, so a successor that wrongly resets a further copy of the SYN is still excused.

A further reader found nothing that the narrower rules excuse and those just before them caught.
