# The tail of the delay in a large tier

**At 25 Mpps the tail comes of full cores, and no placement of threads removed it.** The tier and the runner need about 1,000 ns a packet
together, which is 25 of the 28 cores that carry packets. A scale needs about 2.3 core-seconds more. So a packet must become cheaper first.

All runs are of `harborline` shortened to between 8 and 11 s, on a 32-core EPYC of family 26, with fresh seeds. The product changed
between series, so only rows of one series compare. Compiles on the machine were paused, but a small test ran beside some runs.

## What the spikes showed

The report now lists its longest delays, with the number of switches, workers and next hops that shared each. `tools/cost` prints them.

- **The host does not stall.** In a profile of 8 s, no busy core missed its samples for 4 ms. That had been the first guess.
- **Flips came late**, and 280,000 bundles were retransmitted. [That is mended](routes-ahead-of-the-table.md).
- **The worst spikes are on one next hop**, and on every switch. That is one of the runner's shards falling behind.
- **A late shard made itself later.** It records each slow packet, in memory that it had never touched, and those page faults took
  0.9 cores in one profile (with the threshold for "slow" lowered to 16 ms). That memory is now touched beforehand.
- Smaller spikes are on two to fifteen switches, or on a few workers, which fits one crowded core.

## What was tried

| series | variant | p99 and longest delay of a moved flow, ms | scales, s |
| --- | --- | --- | --- |
| 18 Mpps | threads evened out every 30 ms, as they are | 12, 37 | 1.8, 1.5 |
| | fixed weights for workers and switches | 31, 156 | over 3, 3.4 |
| | loads averaged over 600 ms, and twice the gap | 16, 52 | over 3, 2.3 |
| 25 Mpps | every 30 ms | 34, 116 | over 3, 4.2 |
| | every 10 ms | 45, 158 | over 3, 6.2 |
| 25 Mpps, three control cores | every 30 ms | 19, 52 | over 3, 4.3 |
| | every 10 ms, and 20 shards for 14 | 15, 65 | over 3, 3.5 |
| the same build, four control cores | every 10 ms | 639, 708 | over 3, 3.1 |
| 25 Mpps, memory touched beforehand | every 10 ms | 14, 61 | 3.0, 3.6 |
| | and 20 shards | 16, 55 | over 3, 3.2 |
| | and a copy that yields only to a core's round of 6 ms, not 2 | 231, 315 | 1.9, 1.7 |
| 25 Mpps, at a974b283 | every 10 ms | 193, 325; and 869, 1,039 | over 5, 6.0; over 5, 5.8 |
| | and a core with long rounds counts as fuller | 2,000, 2,326; the second run was cut off by a time limit | over 5, 9.7 |

Every one of these runs failed. Fixed placement, which the prototype's notes had proposed, is clearly worse. A faster copy shortens the
scale and overloads the cores. Nothing else is beyond the noise, so the placement is as it was.

The last variant is in a2bdb75a and 527a5d3c, and was taken out again. The runner's own thread on each core timed the core's rounds, which shows
crowding within milliseconds. For a while it seemed to help, but a unit test then showed that the signal had not been connected in those runs.

## What to try next

- The four control cores are 60% idle, which is a tenth of what carries packets.
- The runner costs 260 to 280 ns a packet, much of it in page walks while it prefetches its flows.
- A copy slows down once its core's round nears 2 ms, which is now also a busy node's tick. With cheaper packets that rule needs another look.
