# Making the runner cheaper

## The problem

In `harborline` the runner took 303 ns a packet on 32 cores of EPYC family 26, which was 30% of the machine. The aim was half of that, with the same workload and the same checks.
[The checker's design](checker.md) is unchanged.

## The result

These builds have no profile. "At rest" is `harborline` with no steps. The host's speed varies by 15% between runs, so the tier's cost in the same run is given beside the runner's.

| family 26, at rest, ns a packet | runner | instance and switch |
| --- | --- | --- |
| before, with short ticks and a stale profile, over a whole run | 303 | 735 |
| with long ticks and [padded bundles](padded-bundles.md), which are the tier's gains | 234 | 541 |
| and the changes below, on 16 shards | 172 | 524 |
| on 12 shards, which is now the default; seven runs | 133 to 177, median 163 | 419 to 521 |
| on 8 shards | 139 | 486 |

On family 25, three rounds of a 9-second evening with both scales. The first round had up to 64 s stolen in a run, and the others none. Every run failed or was invalid, since the host was full during the scales.

| | runner, ns | quiet median, ms | longest delay of a moved flow, ms |
| --- | --- | --- | --- |
| before the changes below | 485, 345, 355 | 235, 13.1, 13.1 | 4,287, 370, 931 |
| 16 shards | 391, 255, 261 | 209, 11.0, 11.5 | 13,997, 406, 453 |
| **12 shards** | 307, 248, 232 | 16.9, 12.6, 11.0 | 1,096, 393, 146 |
| 8 shards | 266, 230, 223 | 27.1, 16.9, 14.6 | 985, 403, 257 |
| 12 shards, with naps of 4 ms | 284, 235, 223 | 17.9, 13.6, 12.0 | 387, 212, 136 |

So the runner's own gain is about 30%. With the tier's it costs 0.54 of what it did, and **the aim is narrowly missed**. Eight shards cost less still, but their turns are so long that bundles miss the switches' tick.

## The roofline

One shard was run against a stand-in for the tier, under callgrind for the instructions, and the profile of a real run gave the times (16 shards, family 26).

| for one packet | instructions before | after | ns after | cold cache lines |
| --- | --- | --- | --- | --- |
| draw a flow, book the packet, pass it to a speaker | about 500, with writing it | 290 | 35 | a seat, a flow, half an entry, half a description |
| sort it by switch, and write it | about 100 | 165 | 22 | half a description |
| read it, and judge it | about 690, with the next row | 420 | 46 | an entry, the flow again |
| count its delay | | 58 | 7 | 0.1 |
| a sixtieth of opening and closing a flow | about 90 | about 85 | 30 | 0.2 |
| the kernel | | | 31 | two copies of 70 bytes |

A thread whose core's other thread is busy does about 12 instructions a nanosecond, and a random line costs 5 to 8 ns in a burst of prefetches. A count by hand gives about 700 instructions
for scalar code that checks every byte. That makes a floor of 60 ns for those, 25 for the lines that cannot be avoided, and 25 for the kernel: **about 110 ns**, against 163.

## What was changed

All but the last two were made together, so their shares come from profiles and from counts of instructions.

- **A packet is written once.** Shards used to write it into a lane, and the speaker copied it into one of 13 cold buffers. Now a lane has a description of 32 bytes, and the speaker writes
  each switch's bundles into one buffer that stays in its cache. That saves no instructions, but dirties 0.5 lines in place of 2.2, and copies no payload.
- **A packet is read without the ledger.** `Packet::read` needs only the bytes, and sums them in 64-bit words. The checker then compares a few fields. One that is next in its line and has its flow's
  mapping takes a short way. The rest, about 3%, go through the rules as before.
- **A flow's addresses lie as a header has them,** in an order that makes each direction's source and destination neighbours. One load replaces four conditional moves.
- **Settled packets are bits.** An entry is no longer written a second time, and the ledger's tail advances 64 packets at a step.
- **Delays are counted in a loop of their own,** into bytes that carry into the full counts.
- **The draws of each packet use wyrand,** and a batch's times are worked out in whole numbers.
- **A prefetch before a description is written out.** The speaker had read each a moment before, to sort it, and still waited 14 ns for it. The likely cause is that the core's other thread turns over the
  second-level cache in a quarter of a millisecond. Writing went from 27 ns to 15.
- **Twelve shards in place of 16:** 18 to 20 ns. Only runs with bundles and over three busy cores of traffic have fewer shards, so no fault test has other next hops than before, but for `harborline-killed`.

## Falling behind

A shard that could not empty its socket offered nothing for 20 ms. So it answered the end of a stall in the tier with a gap and then a burst of its own. It now goes on offering up to half of what it reads,
which keeps the rate and still lets the socket drain. This was reasoned from the code, and its effect was not measured alone.

A shard that has been kept off its core still sends its backlog as fast as it can, and delay counts from when each packet was due. A limit on that speed would only move the queue from the tier, which may shed it,
to the runner, which cannot. That would make the check more lenient.

## What failed, and wrong guesses

- **"It is all cache misses."** The runner took 1,400 instructions a packet, and they were two thirds of its own time.
- **"A short way will take 450 instructions."** The first version took 1,194, and was no faster. Bounds checks, spills and fields of odd sizes are spread evenly over all of it.
- **One prefetch for each packet, between the work on others,** again: 199 ns against 156 in the stand-in, with all variants sharing one core. Bursts of 64 and of 256 are alike.
- **Building for x86-64-v3:** 156 ns against 155.
- **Stores that hold up later loads** (speculative store bypass disabled on the host) would have explained several stalls. A loop with late store addresses took 1.18 ns against 1.05, so that is not it.
- **Naps of 4 ms** gained about 10 ns on family 25, part of it the host's drift, and nothing on family 26. They add 1 ms to the median delay and 2 to 4 ms to the p99. Commit 2032fb16 has them.
- **Offering and sending in alternate turns** gained nothing: 170 and 163 ns against 155 and 177. Commit b4a1b254 has it.

## What stands in the way

- The flow is fetched twice, for about 12 ns the second time. The ledger could carry the expected addresses, but the ends' acknowledgements and the count of awaited packets would then have to be updated lazily. Not built.
- Opening a flow takes about 2 µs. Finding a port whose slot is this shard's takes as many hashes as there are shards, and a dozen small tables are cold at each turn.
- On a full host the runner's own lateness is 30 to 90% of the longest delay. It is counted against the tier, as it must be.
