# A large tier's windows go by the speed on a core

## The problem
`harborline-udp` collapsed at ad4df48b. A window was 46 ms of a worker's speed by the wall clock, and on a crowded host a packet stays outstanding for 50 to 125 ms. So the window cut the throughput, which cut the window.
A spare also knew nothing of its speed: its turns had a packet or two, so their fixed cost passed for the cost of a packet.

## The choice
From 25 switches on, windows go by the speed on a core, with each turn weighted by its packets. One turn of 400 packets then outweighs a thousand of one.
Small tiers keep the wall clock. A worker with a quarter of a core would otherwise queue 120 ms in its windows, and 480 with a burst. This is reasoned, and was not run.

The weighting was not timed by itself. It replaces a floor of 512 packets that the prototype of long turns had, and those turned out to need no floor.

## Runs
Each line is one run with a fresh seed, and no profile-guided build. The short form lasts 14 s, and has both scales.

| EPYC family 26, 5 to 11% stolen | rule | shed | p99 and longest delay of moved flows, ms |
| --- | --- | --- | --- |
| 5 Mpps | wall clock | 2 | 27, 52 (171 at rest) |
| | **core** | 0 | 27, 58 |
| 10 Mpps, short | wall clock | 126,474 | 84, 368 |
| | **core** | 0 | 27, 106 |
| 20 Mpps, short | **core** | 2,282,523 | 2,000, 2,698 |

None passed. The run at 20 Mpps was invalid, since the runner fell 2 s behind. It carried that rate at rest, and 18.7 Mpps in all, but did not recover between the scales.

| EPYC family 25, `harborline-udp` in turn, 1028fd41 | shed | longest delay in a scale, ms | ns a packet: instance + switch + runner | idle cores |
| --- | --- | --- | --- | --- |
| as it ships | 27, 0, 27 | 230, 82, 115 | 2,183 + 2,272 + 487 (the third run) | 2.1 to 3.2 |
| every link lingers 16 ms | 28, 0, 0 | 163, 132, 156 | 2,150 + 1,914 + 514 | 4.3 to 5.6 |

**So it no longer collapses at 5 Mpps, and it still passes 0 of 3.** ad4df48b was not run beside these. Earlier it shed 337,000 to 4.2 million on that family.
Two of the three runs that shed lost only packets from before the clock started, while the runner opened its flows.

## What failed
- **A linger of 16 ms from the start.** It sends a third fewer datagrams and frees two cores, but adds 3 ms to the quiet median, and the longest delay is no better.
- **The scheduler,** which helps on rings. These are at 10 Mpps on family 26, with 10% stolen. Polling took 106 ms and settled in 3 s, in another minute.

| with the scheduler | shed | longest delay, ms | slower scale, s |
| --- | --- | --- | --- |
| no tick | 22,471 | 826 | 6.1 |
| no tick, 16 ms | 2,664 | 348 | 6.4 |
| the host's tick, 8 ms | 0 | 182 | 8.0 |
| the host's tick, 16 ms | 0 | 198 | 5.6 |

The guess had been that it would cure the spikes. The switches for these runs are in commit 3706f4bd.

## The roofline
Going from 5 to 10 Mpps adds almost no cost: the tier takes 22 cores at both, and sends about 1.1 million datagrams a second. That is 8,000 to 12,800 links, each every 8 to 16 ms.
If a packet costs 550 ns, as on rings, a datagram costs about 15 µs at both ends together, and half of that is the kernel's. At 16 ms and 64 instances, datagrams need 12 cores, and 12.5 Mpps with the runner need 10 more. That leaves 6 of 28 for a scale.

## What stands in the way
- **One core at a time.** Nearly every spike has all 200 switches and 2 to 12 workers, while 2 to 5 cores are idle. That suggests a core whose workers have just been given slots and copies, before the runner has moved them. It was not traced.
- **Datagrams for each pair of processes.** One stream for each pair of hosts was not built. Nor was a prefetch of each switch's key, replay window and clock in the worker, where about 150 ns a packet go.
- **A rescue** still hands its queue to the destination, and a moved backlog has no side queue. Neither was begun, and one run of `rescue` passed with moved flows delayed by 65 ms. See [rescue-regression](../bugs/rescue-regression.md) and [moved-backlog](../bugs/moved-backlog.md).
