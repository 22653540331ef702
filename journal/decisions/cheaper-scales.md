# A large tier makes fewer, larger moves

**A scale of Harborline now has about 170 moves where it had 310, and adds about 4.1 cores where it added 4.7. The aim of one core was missed.** No single cause has more than a tenth of the cost.

Runs here are `harborline` cut to 9 or 13 s with both scales, on 32 virtual cores of an EPYC of family 26, without a trained profile. The host's speed drifted by up to 10% between runs, which is as large as most gains.
Nothing here was run on family 25. "Added" is the processor time of all but the runner during a scale, less that of the same run at rest, sampled by `perf`.

## The problem

On family 25 the longest delay follows the idle cores, and a scale takes most of those. [Earlier figures](../runs/where-the-time-goes.md) put it at five to seven cores, one of them in the runner. A profile of c7a89452 found 4.3, and nothing in the runner.
The parts below are from that profile and from a second with call stacks, so they are approximate.

| where | cause | cores |
| --- | --- | --- |
| switches, 1.5 | packets that a source has forwarded: parking them, the slow path of their links, and sending them again at the flip | 0.55 |
| | reading and decoding flips and the table's changes, changing routes, and reporting | 0.6 |
| | barrier pings, wake-ups and the rest | 0.35 |
| instances, 2.3 | records: export, digest, TLS, TCP, import and fresh pages | 0.9 |
| | more turns: parts, holds, and reads between ticks for forwarded packets | 0.6 |
| | setting packets aside and forwarding them, reviews of the watermark, and handshakes | 0.3 |
| | ordinary packets, which cost more with a colder cache | 0.5 |
| leader and log | | 0.55 |

[The roofline](rounds.md#the-roofline) is 2 core-seconds, and a scale took 9 to 10. A switch wakes with a cold cache, so its cost follows the lines that it touches. Much of that is for each move and not for each flow: a move of 23 slots
has about one packet in each of a switch's runs to its source, and each of those runs is set aside and looked through.

## What was tried

| variant, one run each | moves out, in | cores added out, in | `cpu_s` out, in |
| --- | --- | --- | --- |
| c7a89452 | 281, 344 | 4.5, 5.0 | 1.82, 1.75 |
| **cheaper reroutes, and direct writes beside parked packets** | 279, 347 | 4.9, 5.8 | 1.77, 1.81 |
| and moves of 96 slots, with 2 runs for each worker and bursts of 8 ms | 166, 146 | 3.1, 4.1 | 1.50, 1.42 |
| the same with parts of 3,072 records and bursts of 12 ms, on a host that was 10% slower | 168, 144 | 4.1, 5.3 | 1.74, 1.61 |
| small moves in 24 rounds, with parts of 3,072 | 289, 340 | 4.0, 5.2 | 1.86, 1.77 |

The second row shows no gain in all. The functions that it changed fell from about 0.37 cores to 0.25 in the profile, which the drift hides. It is kept for that reason alone.

What was chosen has moves of 64 slots and up to 64,000 flows, 2 runs, parts of 3,072, bursts of 12 ms, and 36 rounds of 64 ms. It ran alternately with the old sizes in one build. Its parts were not measured by themselves.

| | cores added out, in | settled, s | longest delay of a moved flow, ms |
| --- | --- | --- | --- |
| old sizes | 4.1, 5.1 | 2.2, 2.1 | 31 |
| **new** | 3.8, 4.3 | 2.3, 2.2 | 32 |
| old sizes | 3.7, 5.8 | 2.2, 2.0 | 34 |
| **new** | 3.7, 4.5 | 2.3, 2.1 | 36 |
| old sizes, on 24 cores, which they fill | | 2.7, 5.5 | 132, and fails |
| **new**, on 24 cores | | 2.4, 2.4 | 87, and fails |

The gain is mostly in the scale in, which had the most part-filled moves. About a tenth of a second of the spreading is simply a longer scale.

## Two bursts that are no part of a scale

- One second after a scale, all 200 switches wrote their tables at once, which took 1.2 cores for a quarter of a second. Each now waits 8 ms longer than the one before. That was not measured by itself.
- All 12,800 links probe their MTUs between 8 and 10 s after they start, and again about every 9 s, because their stagger covers only a quarter of the period. That is roughly 0.6 cores, judged from the profile. It fell on the scale in of these runs, and inflates its figures.

## Wrong guesses

- The copies of set-aside runs looked like the switches' main cost. They were a tenth of it.
- Rarer broadcasts of the table would save 0.2 cores, but sources would then tell each switch of their releases by datagram, for more than that. This was reasoned, and not built.

## What stands in the way

A scale still forwards 320,000 packets, and each is sent to its destination a second time, since only that draws an acknowledgement. A destination reads four times a tick meanwhile; twice might save 0.15 cores.
Reaching one core would take a switch that learns of a flip without a message of its own, and a pre-copy that wakes nobody between ticks.

## On family 25

Two profiles of 2421a3bb compared a scale with the same tier at rest at 64 instances. **A scale added 2.3 to 2.8 cores to the tier and its control plane,** and next to nothing to the runner. One of the two ran on a full host and took 3.6 s for each scale.
The earlier figure of five to seven also counts what 64 instances cost beyond 40 at rest, which was about 2.7 cores in the same run. Drift of the host's speed is not taken out of any of these.

| where | cause | cores, on the full host |
| --- | --- | --- |
| instances, 1.3 | import, export, digest, AES-GCM and copies of the records | 0.3 |
| | fresh pages, for the tables and for the buffers of parts | 0.2 |
| | the allocator | 0.1 |
| | more turns, and hundreds of functions with under 0.02 each | 0.7 |
| switches, 0.7 | new routes, and decoding them | 0.15 |
| | packets that were set aside, and polling their links | 0.15 |
| | the allocator | 0.1 |
| | the rest | 0.3 |
| leader and log | | 0.5 |

Holds that abort when in doubt were suspected of a cost. Seven scales with no fault, in those profiles and two later runs, had one abort among them. So they are not the cause on a host that keeps its cores.

**The buffers of parts were faulted in afresh each time.** Fixing glibc's threshold for mapped blocks also fixes, at 128 KiB, how much free room its heap keeps. A part is 196 KB, and is copied into TLS records at the source and into patches at the destination.
These are the instances' page faults in one scale of an eighth of the tier, with one build and one run each.

| the heap may keep | faults | of those, not in a table | `cpu_s` of both scales |
| --- | --- | --- | --- |
| 128 KiB | 12,700 | 9,800 | 0.19, 0.20 |
| **1 MiB** | 2,200 | 1,000 | 0.22, 0.22 |
| 2 MiB, in a run that fell behind | 6,500 | 2,600 | 0.23, 0.56 |

The faults are gone, which by the profile is about 0.1 cores of a whole scale. The time that was charged to the copies shows no gain, so the change is kept for the count alone. It costs up to 1 MiB a worker.
