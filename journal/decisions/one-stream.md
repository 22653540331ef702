# A large tier by UDP: the host's tick, and one stream for each worker

## The problem

`harborline-udp` passed two runs of three at 5 Mpps on an EPYC of family 26, and none of three on family 25. A packet cost 4.2 µs in switch and instance, and single cores delayed their workers by 80 to 230 ms.
Its threads polled, so they spent any time that was freed on more turns. That is why [earlier savings](udp-between-hosts.md) hardly showed, and why no core had room when a scale gave its workers more to do.

These are the datagrams of a second, averaged over an evening with 40 to 64 instances. They come from the counters of one run for each column, but for the leases and the path probes, which follow from their periods.

| thousands a second | a tick of 8 ms | as it ships |
| --- | --- | --- |
| bundles of packets | 1,170 | 660 |
| datagrams that carry those | 1,170 | about 160 |
| acknowledgements, with forwarded packets and the words of moves | 200 | 190 |
| requests for leases, and their answers | 26 + 26 | 26 + 26 |
| probes of silent links, and of the path MTU | under 10 | under 10 |

## The roofline

| what | arithmetic | cores at 12.5 Mpps |
| --- | --- | --- |
| packets, with the runner | [350 ns](../runs/where-the-time-goes.md#the-limits), and an estimated 60 for four more copies | 5.1 |
| trips through the kernel | about 370,000 a second, at the [4.2 µs](udp-between-hosts.md#the-roofline) of a warm cache | 1.6 |
| bundles | 800,000 a second, at an estimated 0.4 µs for two seals and the bookkeeping | 0.3 |
| turns | 41,000 sleeps a second, at 23 µs | 0.9 |

That is 8 cores, and the tier with its runner takes 17. With five cores kept for a scale, the limit of this machine would be about 59 Mpps. The rest is cache and TLB misses: the profile is flat, as it is on rings.

## What each change gains

The scenario was cut to 8 s, with both scales, at 12.5 Mpps on family 26, with no profile-guided build. Each row is one run with a fresh seed, and under 1% of the cores' time was stolen.
The first two rows are from one build, and the rest from the next. All have the scheduler and the host's tick. In a scenario the multiplexer's threads are in the runner's process, so their cost is in its column.

| variant | ns: instance + switch + runner | idle cores | quiet p50 and p99, ms | longest delay of a moved flow, ms | verdict |
| --- | --- | --- | --- | --- | --- |
| the tick alone | 875 + 964 + 199 | 5.3 | 13.6, 21 | 69 | fail |
| and the multiplexer | 897 + 693 + 233 | 5.9 | 14.6, 23 | 69 | fail |
| and prefetching | 811 + 629 + 235 | 7.9 | 14.6, 23 | 54 | pass |
| … **workers read twice a tick** | 769 + 563 + 201 | 10.1 | 11.0, 17 | 47 | pass |
| … **links send on every other tick** | 657 + 524 + 211 | 12.1 | 17.9, 29 | 48 | pass |
| … the same with no multiplexer | 756 + 740 + 211 | 9.5 | 15.1, 23 | 55 | pass |
| … switches take a turn only on every other tick | 673 + 430 + 213 | 13.3 | 19.0, 29 | 55 | pass |

What ships has the two bold rows together. Commit 42872c79 has the switches for all of these.

- **The tick is the cure for the spikes,** and was the smallest change. Nodes used to keep to it only if most of their links were rings.
- **The multiplexer saves about 2.6 cores** in the one pair that has everything else, and 0.6 idle cores in the first pair, where the tier's own cost fell by 250 ns. So it is kept.
- **Every other tick** saves four cores, and adds 3 ms to the median.
- **A turn on every other tick** saves one core more. But a barrier ping's answer and a flip then wait twice as long, and the moved flows were the slowest. It was not kept.
- **Prefetching** saved about 50 ns at each end, by the profiles at rest. About half of that came from prefetching the keys, whose address the library does not give.
  The experiment read it out of the key's bytes, which is not worth a third of a core, so that part does not ship.

## The whole

These are all the runs with every kept change, of e44c2463 but for the three rows that came before [the two faults](#what-went-wrong) were mended. None had a profile-guided build, and ad4df48b was not run beside them.

| family | Mpps, and length | stolen, s | ns: instance + switch + runner | idle cores | longest delay of a moved flow | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 25 | 5, whole | 0 | 1,798 + 1,281 + 411 | 12.6 | 45 ms | pass |
| 25 | 5, whole | 216 | 2,347 + 1,581 + 541 | 4.3 | 175 ms, and 20 shed | fail |
| 25 | 5, whole | 286 | 2,715 + 2,108 + 607 | 4.5 | 10.5 s | invalid |
| 25 | 12.5, 14 s | 0 | 1,026 + 716 + 316 | 3.6 | 99 ms | fail |
| 25 | 12.5, 14 s, twice | 157, 208 | about 2,350 | 0.5 | 12 s | invalid |
| 26 | 20, 9 s | under 2 | 529 + 376 + 174 | 7.9 | 55 ms | pass |
| 26 | 25, 9 s | under 2 | 525 + 403 + 213 | 1.6 | 2.3 s, and 491,441 shed | invalid, at 24.2 Mpps |
| 26, before | 20, 8 s | under 5 | 605 + 419 + 202 | 4.6 | 929 ms | fail |
| 26, before | 25, 8 s | under 5 | 495 + 357 + 184 | 3.2 | 1.4 s | fail |
| 26, before | 40, 8 s | under 5 | 377 + 328 + 232 | 0.2 | 16 s, and 6.5 million lost | invalid, at 31.8 Mpps |

**So three passes of three at 5 Mpps have not been shown.** Offered twice the 20 Mpps that passed, the tier delivered 31.8. But the runner then fell 14 s behind and overflowed its own sockets, so that run says nothing of recovery.
A host from which a fifth of the time is stolen still collapses in a scale, and that was not traced.

Small tiers are as they were. `eighth-vxlan`, which has plain VXLAN and mixed sizes, was cut to 8 s and ran in turn with ad4df48b on family 25:

| | ns in instance + switch, with the seconds stolen |
| --- | --- |
| ad4df48b | 1,964 + 1,689 (12, failed), 1,970 + 1,696 (12), 1,705 + 1,512 (0) |
| e44c2463 | 2,070 + 1,657 (54, failed), 1,638 + 1,506 (5), 1,711 + 1,590 (0) |

## The highest rate, and twice that

These are all the runs of 6bdc14cf on family 25, with the profile of 40257b9b. The rates took turns, each with a fresh seed, and ad4df48b was not run beside them. None lost or shed a packet.

| Mpps, whole scenario | stolen, s | ns: instance + switch + runner | idle cores | settled, s | longest delay of a moved flow, ms | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 12.5 | 41 | 1,010 + 734 + 355 | 2 | 5.7, 7.3 | 154 | fail |
| 12.5 | 32 | 1,011 + 737 + 357 | 2 | 6.9, 5.9 | 120 | fail |
| 12.5 | 20 | 979 + 716 + 346 | 3 | 5.7, 6.0 | 118 | fail |
| 10 | 48 | 1,156 + 864 + 377 | 4 | 4.4, 3.5 | 207 | fail |
| 10 | 27 | 1,144 + 844 + 373 | 5 | 2.8, 3.3 | 66 | fail |
| 10 | 0 | 931 + 715 + 303 | 10 | 2.2, 2.2 | 44 | pass |

**10 Mpps passed on a host from which nothing was stolen, and 12.5 was missed.** That is a sixth of [the roofline](#the-roofline). The highest rate that has passed every run is 5 Mpps, five times of five at 40257b9b. Nothing between those two was tried.

The same tier of 40 instances was then offered twice its rate for 2 s, with no scale.

| Mpps | stolen, s | Mpps delivered late in the surge | longest delay, ms | the runner's own lateness, ms | longest delay 0.5 to 1 s afterwards, and from then on |
| --- | --- | --- | --- | --- | --- |
| 7.5 → 15 | 21 | 14.9 | 69 | 18 | 37, 44 ms |
| 7.5 → 15 | 11 | 15.1 | 86 | 25 | 35, 34 ms |
| 10 → 20 | 5 | 17.7 | 699 | 632 | 132, 37 ms |

So it does not collapse, and is back within a second. But the host is what fills, and the runner is on it. The surplus waits there and is never shed, so a longer surge takes longer to clear, and these runs say nothing of shedding.
One run on family 26 shows that: the traced build of [the runs on real hosts](../runs/real-network.md#tracing-those-failures), with no profile, went from 20 to 40 Mpps for 3 s. It delivered 22 to 25 in the surge and 19 to 24 in the 3 s after it,
so it had not caught up. It was stopped in its sweep after 110 s, with no report, and why the sweep had not ended is not known.

## The form of the multiplexer

A switch's death must cost only its own share, and so must any other single process's.

| form | why not |
| --- | --- |
| One link in the protocol for each pair of hosts | Marks, windows and stores would belong to the host, so whoever holds them could lose every switch's packets. |
| Switches carry each other's bundles, as an instance's workers do | A dead carrier delays the others by 200 ms, and each switch needs a second turn in every tick. |
| Threads of `ferry scheduler` | This landed first. But that unit has `CPUWeight=idle`, which the runner's tests never see, and it would have starved them. |
| **A process with no keys and no state** | |

A switch sends the sealed bundles of its turn to a UDP socket that is connected to itself, and has passed that socket to the multiplexer. So it is a queue that either can empty. If the multiplexer has not read it by the
second tick, or has ended, the switch reads it back and sends directly. That needs no receipts and no copy, and doubles nothing. Only what the multiplexer had read when it stopped is lost, and the links send that again.

One thread serves 50 switches, so `harborline-udp` now stands for four hosts of switches, and for instances on hosts of their own. A tier with one switch on each host gains nothing from any of this, and needs nothing:
125 datagrams a second on each of 64 links take a twentieth of that switch's core.

## What went wrong

At 20 and 25 Mpps one switch fell a second behind on a few links, while the host had cores to spare. Two faults fit that, and with both mended the next run at 20 Mpps passed. They were not timed apart.

- A retransmit went directly, as it does past an instance's relay, and could overtake what the multiplexer still had. The worker took that for lost, and the link halved its window.
- A window that has been cut is paced, and a switch that keeps to a tick then sent one datagram in each turn. Real loss would have done the same.

We had also believed that [the scheduler does not help on UDP](windows-by-core.md#what-failed). Those runs had 10% stolen, and a host that its datagrams filled.

## Not done

- **Acknowledgements by the multiplexer.** They and the leases are now most of the trips, and cost about 2.5 cores. But a worker has only three for each group of switches in a turn, so by arithmetic a quarter of the trips
  would go. To gain more, a worker must send all of a host's together. The multiplexer would also need a port that other hosts can reach.
- **Rarer acknowledgements.** The windows, the probes and the rules for successors all go by their 64 ms.
- **Leases for each host.** They would return about a core, and change who votes.
- No run has overloaded the large tier from other hosts, which alone would show how it sheds and recovers.
- No test freezes or kills `ferry multiplexer` under a real tier. Its unit tests do both, on real sockets.
- The simulator does not model the multiplexer. To it that is a network which delays, loses and reorders.
