# A scheduler for crowded hosts, and one tick for all their nodes

## The problem

`harborline` has 264 packet threads and the runner on 32 cores. At 1ebdd369 they polled on 28 of them, and took a turn every 2 ms. On an EPYC of family 26 a packet cost 471 + 264 + 303 ns in instance, switch
and runner, which is 26 cores. A scale then filled the rest: it took 13 s, aborted 86 moves, and delayed packets by 937 ms.

A prototype had shown that turns of 8 ms save 235 ns, if threads sleep, keep in phase, and are stolen by idle cores. But its tick ignored the host's load, its windows were fixed at 512 packets, and its stealing
went by a table in `ferry-lab` that every node could write.

## The roofline

A turn's fixed cost is a timed sleep (27 µs with all cores busy), a few system calls, and a visit to each of 64 or 200 links with a cold cache. Going from 8 ms to 4 adds 33,000 turns a second and about 130 ns a packet,
so a turn costs about 100 µs. At 8 ms that leaves 130 ns, or 3.2 cores, in turns. No tick can gain more than that, and half of it would take 16 ms.

A packet waits half a tick for its switch on average, then three eighths for its worker, and 2 to 3 ms in the runner. So 8 ms gives a median of 10 or 11 ms, and 17 ms for a packet that just misses a tick.

## Who gives a thread its core

These are single runs of the prototype on family 26, with about a third of the host to spare.

| placement | p99 in a scale, ms | longest, ms |
| --- | --- | --- |
| the kernel | 31 | 157 |
| the kernel, with a spinning thread of `SCHED_IDLE` on each core so that none halts | 1,934 | 2,769 |
| **idle cores steal overdue threads** | 18 | 39 |

We had hoped that the kernel failed only because halted virtual cores wake slowly. With the spinning threads it was far worse. Probably a core that never goes idle never pulls a thread, and the periodic balancing is too slow.
Real-time classes have the global queue that is wanted, but the scenario is to run at ordinary priority. The kernel's tunables differ between versions, and apply to the whole host.

So stealing ships, as `ferry scheduler`. The shared table became one page for each thread, which only that thread and the scheduler map. The scheduler learns of a death from the closed connection, and checks that a thread
belongs to the process that names it. In the prototype workers also stole from each other when no core was idle. That needs everybody's times, so the scheduler's own thread now does it, once a millisecond.
It moves 5,000 to 15,000 threads a second in all.

Threads that sleep need no cores set apart for the log, so all 32 carry packets. `ferry-lab` uses the scheduler from four packet threads a core, on rings. Smaller tiers poll as before, and so does a tier on UDP, which
did worse with the scheduler: at 10 Mpps its longest delay was 182 to 826 ms, against 106.

## Who chooses the tick

The first plan was that each node should go by how late it wakes. But with turns in phase, nodes make each other late at any load, and each would draw its own conclusion. The scheduler's polling time is just the host's
spare time, and it can tell all nodes the same. A host with no scheduler has no such tick, so nothing changed for it, nor for the simulator's seeds.

An evening of 8 s with both scales, on family 26, one run a row. The host's speed drifted by 15% between runs, which the runner's cost shows.

| setting | ns: instance + switch + runner | quiet p50, ms | p99 in a scale | longest | spare at rest, and in a scale |
| --- | --- | --- | --- | --- | --- |
| **8 ms** | 336 + 210 + 205 | 10.0 | 17.9 | 40 | 48%, 28% |
| the same | 329 + 206 + 197 | 10.0 | 17.9 | 41 | 50%, 28% |
| 4 ms | 393 + 268 + 218 | 7.6 | 17.9 | 57 | 42%, 2 to 25% |
| 8 ms, and switches wake for messages | 399 + 259 + 240 | 10.0 | 21.0 | 41 | 38%, 13% |
| 8 ms, the kernel's usual slice and niceness | 365 + 229 + 228 | 10.0 | 21.0 | 52 | 42%, 19% |
| 8 ms, a later build | 376 + 232 + 227 | 10.0 | 21.0 | 55 | 41%, 20% |
| **… workers 3 ms after the switches, not 2** | 368 + 230 + 218 | 11.0 | 17.9 | 41 | 42%, 21% |
| … 6 ms | 398 + 262 + 238 | 9.5 | 21.0 | 55 | 40%, 11% |
| … 4 ms, and the runner twice as often | 429 + 302 + 238 | 6.0 | 17.9 | 62 | 39%, 4% |
| … stealing after 50 µs, and evening out from 2 ms | 411 + 258 + 257 | 10.5 | 26.1 | 55 | 40%, 12% |

A shorter tick lowers the median and raises the longest delay, because a scale takes another fifth of the host. That is why the tick shortens only above 45% spare.
The prototype, an hour earlier and with its allocator and padded bundles, had 369 + 205 + 219 ns, a median of 10.0 ms and a longest delay of 39 ms.

Switches that leave their messages until the tick took 360,000 to 375,000 turns in a run, against 446,000.

## Longer ticks, on a host that a scale fills

The question for a whole machine was whether a tick of over 8 ms helps such a host, or having a late switch skip a tick that is under half a tick away. The machine was of family 26, and 31 Mpps stood in for a slower one.
The same evening ran in turn, with 16 shards and no profile. These are all the runs.

| setting | Mpps | ns in all | quiet p50, ms | longest delay of a moved flow, ms | stolen, s | verdicts |
| --- | --- | --- | --- | --- | --- | --- |
| **8 ms at most** | 25 | 858 | 11.5 | 97 | 1.3 | fail |
| | 31 | 783, 766 | 12.0 | 60, 48 | 1.3, 7.1 | pass, pass |
| 12 ms | 25 | 780 | 15.1 | 49 | 1.2 | pass |
| | 31 | 721, 725 | 16.1, 15.6 | 55, 74 | 3.6, 1.4 | pass, fail |
| 8 ms, and a late switch skips | 25 | 848 | 11.5 | 42 | 1.8 | pass |
| | 31 | 766, 759 | 12.0 | 62, 51 | 3.7, 1.5 | pass, pass |

A tick of 12 ms saves about 50 ns, or a core and a half, and the longest delay is no better. It has not been tried on family 25, where that much may decide. Skipping shows nothing beyond the noise. Neither was kept.
The failure at 25 Mpps had one spike of 100 ms on all switches, with about a fifth of the host to spare. Its cause was not found.

## What the simulator found

Seeds with a tick failed in 7 of 100 runs with overload, and 3 of 300 without.

- **A worker rested for a whole tick once it had emptied its rings,** though its switches had more than a small ring holds. It now keeps to the tick only while no packet waits for it.
- **A switch looked for room only every half tick.** That is needed among hundreds of switches, and starves the worker of a single one. A small tier's switch now leaves the tick while packets wait.
- **A store of 128 KiB overflowed,** since it must hold a tick's packets or two. A tier with under 32 MiB has no tick.
- **A flood that had spilled from its ring** went by datagram at one window for every two ticks, and took 55 ms in 2 runs of 2,600. A small tier's nodes now leave the tick while they use datagrams.

After those, 1,600 seeds without overload passed, and 299 of 300 with. The other is 4000001900000332, whose store is too small for a tick: a packet of a slot that had moved past a silent next hop took 511 ms.
Large tiers do not have the two rules for small ones, and far fewer of their seeds were run.

## One TCP stream

By rings one stream got 0.29 to 0.68 Gbit/s, and the worker took 8 packets a turn, against 72 by UDP. A pass over the rings was limited to 256 bytes for each packet that fits a turn, which is a sixth of a turn
of full segments. It now goes by the size of the last pass's packets.

In two pairs on four idle cores, one stream got 1.11 and 1.12 Gbit/s at 1ebdd369, and 1.70 and 1.66 at 9e4a0844, with 58 packets a turn. The kernel's NAT got 1.56. The second build also has other changes to the packet path.
An idle ping was not worked on, and did not improve: 199 and 183 µs before, and 219 and 261 after, against the kernel's 38.

At 0c27ffd5, with a stale profile, on three idle cores of family 26 that also ran the hosts, one run each:

| | kernel | rings | UDP |
| --- | --- | --- | --- |
| one stream, Gbit/s | 1.83 | 1.51, and 1.37 under `perf` | 1.02, and 1.41 under `perf`, where ad4df48b got 1.41 |
| median ping when idle, µs | 37 | 274 | 348 |
| the same beside 30,000 packets a second | 29 | 288 | 407 |

So both aims are missed: the kernel's throughput, and at most 250 µs more than its delay. The stream's worker is busy for 72% of the time, at 5.6 µs a packet.
Two thirds of that is in `sendmmsg`, which in this rig also runs the bridge and the server's TCP. A worker that never napped would carry about 1.9 Gbit/s, so the next thing to try is a shorter tick for a worker with few links.
That was not tried. A ping wakes four sleeping threads, and `FERRY_CORES` is the way to avoid that.

## Wrong guesses

- **That windows need a floor.** With none, the run was no worse than with 512 packets: 62 ms against 80.
- **That the last few late packets had lingered.** In every scale a handful of moved packets take 38 to 41 ms. The tick's wait did read as crowding, and made bundles by datagram linger for 16 ms. That is mended, and those packets are still there.
- **That the runner's threads could nap for 4 ms at no cost.** The median rose from 10.5 to 12.6 ms, on a run whose host was also slower.

## What stands in the way

At 9e4a0844, without a profile, one full `harborline` on family 26 passed. A packet cost 331 + 183 + 174 ns, the quiet median was 11.5 ms, and each scale settled in 2 s. The longest delay was 45 ms in a scale, and 79 ms at rest, on all switches at once.

- The aim of 25 ms on family 26 is missed. The longest delay is usually about 30 ms at rest, and 40 to 60 ms in a scale.
- A thread that is running when the hypervisor takes its core cannot be moved, and one that sleeps there has its timer there.
- On family 25 the host is full during a scale, whatever the placement. The rest must come from the cost of a packet.
- The simulator has the ticks, and not the waits for a core. It times a packet from when its switch reads it.
