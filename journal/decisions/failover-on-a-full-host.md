# A failover needs more time than a nearly full host has

## The problem
`harborline-killed` [passes some runs](../runs/busy-tiers.md#every-large-fault-with-the-profile) on 32 cores of family 26, where a third to a half of the cores are idle. On family 25 a packet costs half as much again, and there it **failed twelve runs of twelve.**
The last six runs counted no violation and shed nothing. Of the first six only the first three reasons were kept, and all of those were delays or pauses.

In those runs every worker's packets are late, and the runner is itself 80 to 240 ms behind, so the whole host is full. There are two rises. One comes at 19.4 s, when the killed switch has joined again and the
dead instance has been silent for a second. The larger comes at 20.6 s with the fence and the successors, and takes 0.5 to 1.5 s to drain.

## The roofline
A shortened copy ran under `perf` on family 26, at fa01eda0 with the profile. It passed, with 48 ms. These are the cores that were not idle, of 32:

| while | cores | the largest new costs |
| --- | --- | --- |
| at rest, or nearly | 16 | |
| the scale runs | 18 to 20 | Copies and flips |
| the switch joins, for 0.2 s | 22 to 23 | 200 writes of the table take 1 core, and workers follow the new member. |
| the instance is silent, for 1 s | 20 to 22 | Workers look for redirects and count voters at each renewal, which takes about 0.5 cores. |
| the failover, for 0.3 s | 20 to 23.5 | The writes take 0.7 cores, and the search of the stores 0.4. |

Apart from those, the extra time is spread over hundreds of functions. Times 1.5, the peaks need about 35 cores. On family 25 the whole run leaves 2.5 to 4.2 cores idle on average,
and `harborline` passes with little to spare. So to pass there, a scale and a failover together would have to cost no more than a scale does now.

## The options
All ran on family 25 with the profile of 40257b9b and fresh seeds. The first two rows took turns, and so did the last two, on another host whose packets cost about 4% more.

| build | longest delay of a moved flow, ms | seeds |
| --- | --- | --- |
| 40257b9b | 200, 206, 205 | 313008489, 412078688, 534757718 |
| fa01eda0, which has [staggered writes](staggered-fence.md) | 354, 154, 240 | 396001383, 539161766, 805946689 |
| e568605f: **fewer redirects** | 262, 295, 218 | 145982836, 635955801, 541948355 |
| cd0e26a7: that, and no round of moves for 400 ms after a failover | 274, 157, 237 | 907747072, 47616158, 958706483 |

**No option gained anything that shows through this noise,** and neither did the staggered writes.

**Fewer redirects.** While a worker is dead, every switch asks every worker for redirects with each renewal, which is 25,600 requests a second. A worker told a switch whose table was at all behind its own
of every move that had ever brought it a slot, and in a rescale most switches are a little behind. Now it remembers the version that listed each slot, and tells only of later ones.
We took this for the cause, since it begins at 19.4 s and grows as the host falls behind. That guess was wrong, or it was one cause of several: the rise at 19.4 s is still there.
It was kept, as b771f524, because it only removes messages that say nothing. In its race the moments with a redirect fall from 34 to 6. Small tiers keep the old rule, since they have few renewals and a change would [redraw the seeds](redrawn-seeds.md).

**No rounds after a failover.** The queue had built up before the new plan's first round, so to put that off only made the scale longer. It was left out. Commit 04d922db has it with its race.

## What still stands in the way
- Each change of the members has all 200 switches copy and write a whole table, even when a switch has only rejoined.
- A switch looks through its store once for each successor.
- A scale goes on at its slowest pace while the host is behind. To stop it from when a worker falls silent until its slots are served would free about three cores, and was not tried.

A tier on separate hosts does not pay these costs 200 times on one machine. The scenario has not run on such a tier.

## A profile on family 25
At 2421a3bb the scenario was cut to 12 s, with the switch and the instance killed and the leader spared. It **passed** under `perf`, with 49 ms and 6.6 cores idle on average. These were the failover's costs, beyond those of the scale.

| cost | measured | change |
| --- | --- | --- |
| The switches write their tables, once as the switch joins and once at the fence. | 3 to 3.6 cores for 0.1 s, each time. A quarter of it is the encoding, which called `memmove` for every integer. | The writes are spread over 250 ms, and the encoder copies short integers itself. A failover is about 75 ms longer with 200 switches. |
| While a node is silent, a worker reviews its whole watermark at each renewal. A host that is 50 ms behind does the same. | about 0.2 cores | A large tier's renewals share one review a turn. |
| It also counts the voters that it has not heard, by a search for each. | 0.1 cores | It goes over the two sorted lists once. |
| It looks through its slots for redirects. | 0.1 cores | none |
| The switches look through their stores for each successor. | 3 cores for 0.06 s | A switch of a large tier looks only at what came since the successor began, and [drops the rest once](../bugs/death-stalls-switches.md), if there are over 128 packets. |
| The scale goes on. | 2.5 cores | [It slows down as the host fills.](rounds-by-host.md#on-one-host) |

**None of these changes has been timed by itself.** The first run that had most of them lost 155 s to the hypervisor, and failed with 129 ms. At b31d1ca8, with many other changes and a quiet host, the whole scenario passed one run of three.
The other two held packets up for 53 ms just as the successors were named. The stores were then still looked through for each successor unless they had over 4,096 packets, and no run has had the limit of 128. Not to write the table when a switch has only rejoined would remove the first burst, and was not built.

## Tests
`a_late_switch_is_told_only_of_the_moves_that_it_has_missed` in `crates/sim/tests/races/moves/rounds.rs` fails with the old rule.
