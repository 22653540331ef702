# The highest rate with twice the flows

`harborline-50` has 24 million flows, 800,000 new ones a second, and 50 Mpps. How high a rate do 32 cores of EPYC family 25 pass with those flows?

**By rings, 25 Mpps passed and 28 failed. By UDP, 11 Mpps passed once in two runs, and 15 collapsed.** There are few runs at each rate, so these are brackets, and no rate has been shown to pass every time.

## The runs

Only `pps` was changed, and `fabric` for UDP. The run was cut to 15 s, with the scales at 2 s and 8.5 s. Every build had a stale profile, and every seed was fresh. The rings' runs have 16 next hops, and those at 11 Mpps have 10.

| build | fabric | Mpps | seed | stolen, s | verdict | ns in instance + switch + runner | idle cores | longest delay of a moved flow, ms | settled, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7a204869 | rings | 23 | 282236482 | 3.7 | pass | 541 + 265 + 262 = 1,068 | 5.5 | 53 | 2.21, 2.53 |
| 7a204869 | rings | 25 | 56115761 | 3.6 | fail: delay | 547 + 261 + 267 = 1,075 | 3.1 | 79 | 5.28, 2.99 |
| 7a204869 | rings | 26 | not kept | 46 | collapsed | | | | |
| b5758d7b | rings | 25 | 18723202 | 2.5 | pass | 444 + 240 + 241 = 925 | 7.0 | 52 | 3.82, 2.11 |
| b5758d7b | rings | 28 | 896158571 | 24 | fail: delay, and the first scale was replaced | 503 + 255 + 288 = 1,046 | 0.6 | 75 | over 6.5, 8.62 |
| 7a204869 | UDP | 11 | 368968037 | 2.4 | fail: delay | 1,166 + 734 + 369 = 2,269 | 4.0 | 69 | 2.84, 3.89 |
| 7a204869 | UDP | 15 | not kept | 13 | collapsed | | | | |
| b5758d7b | UDP | 11 | 466426710 | 25 | pass | 1,154 + 740 + 373 = 2,267 | 3.5 | 61 | 2.30, 6.79 |

The judge takes the median delay at rest off the longest, so a run can pass with over 50 ms in all. No run that has a report lost, doubled, reordered or remapped a packet.

The two that collapsed carried 9 to 15 Mpps for much of their time, and have no report. Their runner was limited to 24 GB of private address space, most of which its shards reserve at the start, and its lists of findings and of delays then outgrew that.

These three are of a3530806, with its own profile, at full length, on a machine that ran nothing else. None lost a packet.

| fabric | Mpps | seed | stolen, s | verdict | ns in instance + switch + runner | idle cores | longest delay of a moved flow, ms | settled, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rings | 22 | 104149294 | 0.7 | fail: delay | 655 + 312 + 322 | 1.4 | 61 | 7.69, 6.37 |
| rings | 25 | 27820747 | 0.5 | pass | 588 + 257 + 303 | 1.1 | 58 | 7.40, 8.45 |
| UDP | 11 | 19062496 | 0.8 | pass | 1,237 + 859 + 386 | 1.3 | 60 | 6.36, 6.21 |

## What stands in the way

Processor time does. The run at 28 Mpps took 29.3 cores for its packets and left 0.6 idle, so its scales crawled. At the 925 ns of the best run, 50 Mpps would take 46 cores. To fit in 29 a packet must take 580 ns, as it did [on family 26](where-the-time-goes.md).

This is the profile of that best run, over the first three seconds of its first scale. Idle polling is left out.

| ns a packet | in all | in the kernel | the largest parts |
| --- | --- | --- | --- |
| instance | 532 | 90 | 95 prefetching flows, 57 translating, 32 copying, 28 sending, 26 reading runs from the rings |
| switch | 269 | 77 | 32 sorting, 25 in an inlined loop, 21 copying from the socket, 20 reading the edge's batch |
| runner, with the scheduler's thread | 347 | 96 | 50 judging, 43 offering, 26 reading, 19 writing |

No part is a tenth of the whole, so no one change would double the rate. By UDP, instance and switch take 1,900 ns where the rings take 680 to 810. That is at under half the rate, so it includes the fixed costs of turns and of new flows. No profile of UDP was taken.
