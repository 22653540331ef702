# Why 25 Mpps does not pass

At `e580197`, on a host that was quiet, `harborline` carried its 25 Mpps at rest, and through its rescale it lost, doubled and reordered nothing. But it held packets up for more than 50 ms, and so failed.
This is the profile, and then [a second attempt](#a-second-attempt). [Performance](../../docs/performance.md) has the latest runs.

## The machine is full

The runner has 30 cores for packets. These are in use during a scale, with polling included. The second column is much the same build, an hour later, on the same virtual machine.

| cores | a 9 s run | a whole run, when the host was slower |
| --- | --- | --- |
| workers | 12.3 | 12.6 |
| … the packet itself, and waiting for its flow's record | 3.3 | 3.8 |
| … finding and reading 200 rings | 1.5 | 1.5 |
| switches | 11.6 | 10.0 |
| … parsing, hashing and numbering | 2.3 | 2.8 |
| … visiting 64 links, and writing their rings | 2.0 | 1.6 |
| the runner's shards | 6.4 | 7.4 |
| yielding, a measure of what is spare | 0.5 | 0.3 |

No function takes a tenth of the machine. SipHash, which touches no memory, took 0.28 cores in the first and 0.33 in the second, so the host itself varies by a fifth or more. At its quickest the tier has a few cores
to spare, and a short run passed once. At its slowest it cannot keep up even at rest with 64 instances. The prototype, which had needed 13 to 16 cores on its own machine, needed 25 to 28 on this one, and failed here too.

A scale adds about three cores: half for the copy, and half for flips, forwarded packets and their twins at the switches. When a core is overrun, its largest thread falls behind. That is mostly a shard
of the runner, whose lateness counts in every delay.

**Half the rate costs nearly as much.** At 12.5 Mpps a packet takes 510 ns in a switch and 710 in an instance, against 320 and 420. Most of the cost is for each turn and each link, in memory that the core's other
threads have pushed out of its cache and its TLB.

## What was tried, and what was not

| change | gain | |
| --- | --- | --- |
| workers' whole heap on huge pages | 12% of a worker | not adopted: a slot maps far more than it touches, and all of it would be resident |
| only their small blocks; or the switches' heap | 6%; 2 to 5% | likewise |
| a copy that takes 0.5% of a full core, not 2% (`d4c5449`) | p99 in a scale from about 50 ms to 10–45, if it also took less of what is spare; alone, none that showed | undone. On a host that stole time, `unattended` took 2.7 s to grow, and shed meanwhile |
| edge bundles half as often | none that showed | |
| moves of 24,000 flows | none that showed, and longer pauses | |

Not tried at that time, and thought the likeliest to matter:

1. **Slots in an arena of huge pages** that is compacted as they leave. That would have the 12% without the memory.
2. **One mapping for all of a node's rings,** so that a turn does not miss the TLB twice for every link.
3. **A word for each worker in which switches mark their rings,** so that it need not look at 200.
4. **A leader that begins fewer moves** while the hosts are full. Each worker now paces only itself.

## A second attempt

The hosts were slower still, and their speed changed from minute to minute. So small changes were measured *within* one run: nodes with odd ids ran one build and the rest another, under one profile, at up to 20 Mpps.

**The cost is latency, not bandwidth.** With 30 cores at it, a cache line of a burst took 15 to 19 ns, and one that was waited for alone 220 to 360. A prefetch also holds up what follows it until its page has been looked
up, and with nine processes on a core every turn begins with an empty TLB. In the switch one prefetch, in the middle of the parser, was a fifth of the whole function.

| change | a switch's time in user code | a worker's | |
| --- | --- | --- | --- |
| prefetches in tight bursts, and for writing where another core has the line (`7739efa`) | −24% | −9% | adopted |
| the whole heap on huge pages, on top of that | −3% | −12% | not adopted. A huge page that the host had taken back cost 4.5 ms to touch, which would be a destination's pause. It needs a thread that touches them ahead, besides the compaction |
| rings that begin at different places in their pages, against cache conflicts | none | none | a wrong guess, and never committed |

Denser rings and a word that marks them were reckoned at 2% of the machine each, and not built. More came from [the runner and the naps](waiting.md#shards-that-are-tied-to-no-core), and from [the copy's pace](cheap-copy.md#paced-by-the-wait-for-a-core).
With those, `harborline-half` passes on a host that steals little, with a latest packet of 30 to 50 ms.

**Where that leaves the full rate.** In cores, at about 24.5 Mpps with 64 instances at rest, after the bursts and before the runner's changes:

| | user | kernel | the largest parts |
| --- | --- | --- | --- |
| switches | 6.8 | 3.4 | parsing and numbering 2.0, waiting for routes, links and rings 1.5 |
| workers | 8.5 | 2.8 | waiting for a flow's record 2.0, the packet itself 1.6, reading rings 1.8 |
| the runner | 6.5 | 2.6 | checking 2.4, drawing and writing 1.7 |

That is all 30, with nothing for a scale, and it was one of that host's better minutes. Other hosts carried 16 to 20 Mpps with next to nothing stolen. No function is a tenth of the machine, and each packet is copied about a dozen times on its way round. The prototype, with no
safety, needs 25 to 28 cores here against 13 to 16 on the machine where it passed. We expect that machine to pass, but have not had one like it.

A scale also costs about as much in forwarding as in copying. A switch hears of a flip some 70 ms after the release, so at half the rate about half a million packets are set aside, forwarded and then sent again.
Broadcasting more often would cost what it saved, by arithmetic.
