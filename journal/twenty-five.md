# Why 25 Mpps does not pass yet

`harborline` carries its 25 Mpps at rest, and through its rescale it loses, doubles and reorders nothing. But it holds packets up for more than 50 ms, and so fails.
[Performance](../docs/performance.md) has the runs. This is the profile.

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

Not tried, and the likeliest to matter:

1. **Slots in an arena of huge pages** that is compacted as they leave. That would have the 12% without the memory.
2. **One mapping for all of a node's rings,** so that a turn does not miss the TLB twice for every link.
3. **A word for each worker in which switches mark their rings,** so that it need not look at 200.
4. **A leader that begins fewer moves** while the hosts are full. Each worker now paces only itself.
