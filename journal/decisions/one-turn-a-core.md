# One turn at a time on each core, and idle cores spent on the tick

## The problem

At 2421a3bb the longest delay of a moved flow in `harborline` was 68 to 92 ms on a quiet EPYC of family 25, and even at rest the longest delay was several times the median.
[The last search](calling-threads.md) had followed a few packets on a faster processor. And on a host with a third of its cores idle, the tick stayed at 8 ms.

## The roofline

With a tick of T, a packet waits up to T and 1.6 ms for its switch's turn, and the three stages then take most of another T. That is 18 to 20 ms at a tick of 8, and 11 at 4. A stage that is late costs a further T, and so does a move.
So 20 ms need a tick of 4 ms or less, and a host that is not full during a scale.

A turn costs about 150 µs however few packets it has, of which the call is 35 to 45. So 264 threads take 5 cores at a tick of 8 ms, and 10 at 4.
On a full host the turns get what the packets leave. If that is three cores, each thread's turns are 13 ms apart, in any order, and a packet may wait twice that. A core more or less then moves the longest delay by 10 ms.

## The method

A temporary log recorded every turn of every thread: when it was due, began and ended, its core, its processor time, its page faults and its context switches. A script walked the worst packet of each spike through runner, switch and worker, and listed what had shared each core.
It adds 1 or 2% to a packet's cost. The kernel's tracer, which `tools/spikes` uses, is too heavy for a host that is nearly full. The log and `tools/turns.py` are in 168d0d5c, 632a1b80 and 45a74612.

The host's speed drifts by a tenth between runs, which swamps most changes. So those were switched on and off every 160 ms **within one run**, and compared by the mean of those windows' longest delays. That resolves about 1 ms.

Unless a row says otherwise, a run is `harborline` cut to 11 or 14 s with both scales, on 32 cores of family 25 that ran nothing else, with a fresh seed and a stale profile.

## The causes

| cause | how it showed | cure |
| --- | --- | --- |
| **A core called further threads while a turn was under way on it.** The kernel gives even `SCHED_IDLE` a share, and picks it when another thread has been interrupted. The scheduler took that for an idle core, and each thread that it called went ahead of the interrupted one. | In a run, 140 to 540 of the workers' turns lost their core and took over 7 ms, and up to 39. One waited 8 ms while a dozen switches had their turns on its core. | A core is not free until its turn is over, or until that thread has declined it for 200 µs. |
| **Late threads were put on the last two cores.** A core in mid-turn counted as prompt, and ties went to the highest number. | Cores 30 and 31 had three or four turns under way at once. | While the queue moves, only free cores take threads. |
| **Threads woke by themselves** after 8 ms, on cores that were taken, just when the queue was longest. | The slowest 1% of waits for a call were 7 to 9 ms. | They wait for up to 32 ms while the queue moves. |
| **Two busy threads came to share a core,** as when a message woke one there. | A worker and one of the runner's shards each ran at half speed for 15 ms. | The older turn goes to the next free core. |
| **The runner's shards queued like any switch,** though each needs 60% of a core and cannot make up for a wait. | They waited 1.5 ms for each turn, and fell 20 to 40 ms behind. | They go first. |
| **A switch that ended just after a worker began** missed it by a tick. | | The worker reads its rings a second time before it sends. |
| The runner touched fresh memory. | 18,000 page faults in the first half second, and turns of up to 30 ms. | [The runner](../../crates/lab/README.md) now touches it beforehand. |
| **A scale fills the host.** | At the worst moments packet threads have 26 to 29 cores, of which copies take 2 or 3 and messages 2 to 4. Threads then wait 10 to 19 ms for their calls. | none here |

The first four were mended together. The workers' long turns that had lost their core then fell to between 1 and 27 in a run, and the longest to 12 ms.
The hypervisor was not the cause on this host. With up to 2 s stolen, it stopped a few turns in a run for 4 to 10 ms.

## What each change gains

| change | measured | gain | kept? |
| --- | --- | --- | --- |
| One turn at a time | in turn, without the shards' priority | 90 and 65 ms, against 92 and 85. The worst packets no longer meet a lost core, but on these hosts they meet a full queue. | yes |
| The shards go first | in turn, before and after that | The slowest 1% fell from 35–37 to 27–32 ms, and from 31–38 to 28–29. Within one run it took 0.7 ms off the median, and nothing off the longest. | yes |
| A second pass over the rings | within six runs | 2.4, 1.1, 1.4, 1.1, 1.0 and 0.7 ms | yes |
| A tick of 4 ms on a host with a tenth idle | in turn | 46, 42 and 42 ms, against 59, 49, 49, 66, 45 and 48. The quiet median fell from 12 to 7–8.5. | yes |
| The same at 16 Mpps, with a quarter idle | in turn | 27 ms against 37 and 34, and 25 with a tick of 2 | yes |
| Of the threads that are due, the one that read longest ago goes first | within eleven runs | between 1.4 ms worse and 1.4 better | no: 45a74612 |
| Workers a quarter of a tick after the switches, and not three eighths | within six runs | up to 0.9 ms off the median, and nothing off the longest | no: 632a1b80 |
| An eighth | within three runs | 0 to 2.5 ms worse than a quarter | no |
| Workers wait until the last switch has ended | in turn | 86 and 52 ms against 79 and 58, and slower scales | no: 168d0d5c |
| Idle cores sleep, and do not poll | in turn | none: 1,102 and 1,098 ns a packet against 1,103 and 1,080, and as much stolen | no: 168d0d5c |
| A spare worker reads its leases' answers only twice a tick | within six runs | between 1.7 ms worse and 3.0 better | no: 632a1b80 |
| A source queues for a core after each part of its copy | within eleven runs | 1.4 to 9.5 ms **worse**. Probably a message is waiting each time, and three turns in a row may leave the packets for a message. | no: e8497d8a |
| A destination reads at once when it gains slots | within ten runs | none: from 1.7 ms better to 5.4 worse | no: e8497d8a |
| A destination goes first while packets are forwarded to it | within ten runs | none: from 1.7 ms better to 1.8 worse | no: e8497d8a |
| A turn counts as stuck after 2.5 ms, and not 4 | within ten runs | none: 1.3 ms either way | no: e8497d8a |
| A longer time slice for the idle threads | in turn | none shown | no |

## The tick

The old rule kept a fifth of the host idle, for fear that a scale would catch it out. But a tick that is too short only makes threads wait for their calls, and a thread that waits takes a larger turn. So the host slows to the pace that it can keep within a turn or two, with no rule at all.
At 4 ms it had under one core idle, and still the shorter delays. Only when turns come about every other tick is the longer one as good: a tick of 2 ms at 25 Mpps gave 57 ms.

So the tick halves once the idle time would pay for about half of the further turns, and doubles once turns are 1.75 ticks apart. At first it doubled by the mean wait for a call. That says nothing where other programs leave the scheduler only a few calls.

**The price is processor time.** A packet costs 8% more at 4 ms than at 8, and a third more at 2 ms and 16 Mpps. Those cores were polling before. So that a scale is not slowed by that, its spare time counts the turns that the longest tick would save.
A wait that the longest tick would have spent asleep is no sign of a shortage to a copy or to a switch either.

## Wrong guesses

- **That the polling slows the other hardware thread, or brings on the stolen time.** One pair on a shared host had 16.5 s stolen with polling and 1.2 without, but the first run of a pair there also faults in the host's memory. On a quiet host nothing showed.
- **That copies keep their cores for a whole burst, and so starve the queue.** They had three cores at most at the worst moments.
- **That a fairer order would help a full host.** The waits are as long in any order.

## Every run

| build | setting | stolen, s | ns a packet | longest delay of a moved flow, ms |
| --- | --- | --- | --- | --- |
| 168d0d5c, which is 2421a3bb with the log | as it was, without the log | 1.1, 0.8 | 1,096, 1,060 | 69, 68 |
| | a tick of 8 ms | 1.6, 1.1 | 1,103, 1,080 | 92, 85 |
| | and idle cores sleep | 2.0, 1.4 | 1,102, 1,098 | 76, 94 |
| | 8 ms, and shards first | 1.9, 0.9 | 1,120, 1,085 | 79, 58 |
| | and workers wait for the switches | 1.9, 0.9 | 1,092, 1,017 | 86, 52 |
| | a tick of 4 ms | 1.4, 0.8 | 1,187, 1,184 | 84, 81 |
| | and both of those | 1.7, 0.8 | 1,162, 1,140 | 83, 70 |
| one turn at a time | 8 ms | 1.8, 0.6 | 1,121, 1,102 | 76, 57 |
| | without the shards' priority | 0.8, 0.4 | 1,098, 1,063 | 90, 65 |
| | a longer slice | 1.8, 0.2 | 1,154, 1,037 | 89, 40 |
| | workers after a quarter | 0.6, 0.4 | 1,042, 1,083 | 48, 52 |
| | 4 ms | 1.7, 0.3 | 1,183, 1,163 | 86, 61 |
| 632a1b80, with a cheaper runner and slower rounds | 8 ms, with changes switched in turn | 0.8, 0.9, 0.4, 0.5, 0.3 | 1,077, 1,082, 1,035, 1,041, 1,025 | 59, 49, 49, 66, 45 |
| | 4 ms | 0.9, 0.2 | 1,170, 1,150 | 46, 42 |
| | 16 Mpps, mostly at 8 ms | 1.6, 0.2 | 1,383, 1,325 | 37, 34 |
| | 16 Mpps at 2 ms | 0.3 | 1,773 | 25 |
| 45a74612, whose tick goes by the mean wait | mostly at 8 ms | 1.1, 0.3 | 1,106, 1,059 | 59, 43 |
| | without the log | 0.3 | 1,055 | 51 |
| | fixed at 8, 4 and 2 ms | 1.3, 0.2, 1.3 | 1,084, 1,161, 1,176 | 48, 42, 57 |
| | 16 Mpps | 0.6 | 1,550 | 27 |
| | UDP at 5 Mpps, twice, and fixed at 8 ms | 0.4, 0.1, 0.7 | 4,672, 4,488, 3,666 | 41, 29, 37 |
| | UDP at 9 Mpps, and fixed at 8 ms | 0.5, 0.2 | 2,653, 2,372 | 45, 43 |
| e8497d8a, with the last four trials switched in turn | the tick as it ships | 3.4, 4.1, 2.8, 0.7, 0.2, 0.5, 0.4 | 1,121, 1,124, 1,116, 1,120, 1,050, 1,047, 1,132 | 54, 93, 67, 44, 50, 42, 47 |
| | 16 Mpps | 2.2, 0.5 | 1,620, 1,579 | 41, 34 |
| | UDP at 5 Mpps, at 9, and at 9 without the trials | 0.3, 0.3, 0.6 | 4,678, 2,787, 2,915 | 34, 43, 40 |
| 168d0d5c on a shared host | 8 ms, and then idle cores sleep | 16.5, 1.2 | 1,107, 961 | 185, 68 |

Many of these runs failed because the second scale came before the first had settled, which the full evening leaves time for.

## With the NAT log

`harborline-real`, cut to 14 s at 12.5 Mpps, ran three times with the tick as it ships and three times fixed at 8 ms, in turn, at 681f2edc. **All six collapsed,** with 1.4 to 15 s stolen, and packets 7 to 10 s late.
The chosen tick was 8 ms for all but the first moments, so a short tick does not keep up the collapse. It may hasten it: before the first scale the longest delays were 4,311, 1,006 and 698 ms, against 446, 1,056 and 72.

## What stands in the way

- **A full host.** With a stale profile, a scale on family 25 leaves no core idle, and 3 s of stolen time then give over 50 ms.
- **20 ms with a third of the cores idle is missed.** The best runs at 16 Mpps, which leaves a quarter idle, had 25 and 27 ms.
- **A host that has fallen behind is left to the kernel again.** Threads that are behind never sleep, so no core is free, and the others wake by themselves. In the collapsed runs 35,000 of the workers' turns lost their cores, for up to 180 ms. Such threads should queue again after each turn, which was not tried.
- A few turns in a run take 10 to 15 ms in page faults, or lose their cores to threads that carry no packets.
