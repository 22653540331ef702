# What else a packet costs on a full machine

## The problem
With [the tick](packet-cost.md) in place, `harborline` still filled all 28 cores that carry packets, and a scale then left packets seconds late.
This entry covers the worker, the runner and the build. All runs were on a 32-core EPYC of family 26 whose host was shared, and busy.

## Method
The same build cost 470 and 593 ns in an instance twelve minutes apart, and the hypervisor stalled single cores for up to 23 ms. So runs taken in turn showed nothing under a quarter.
What works is to compare **within one run**: nodes with odd ids run one build, those with even ids the other, and a profile is split by process. That resolves about 3%.
Where that was not done, the runner's checking, which no change here touches, served as a rough measure of the host's speed.

## What each change gains by itself
| change | how it was measured | gain | kept? |
| --- | --- | --- | --- |
| Profile-guided optimization with thin LTO | within one run: one large, two small | instance 11, 11 and 12%; switch 0 (it was shedding), 15 and 8% | yes |
| Thin LTO and one codegen unit, without a profile | within one small run, twice | instance 4 and −2%; switch 5 and 3%. The build took over twice as long. | LTO only |
| jemalloc, with and without huge pages | in turn, at 20 Mpps | None: 593, 585 and 587 ns, for 139, 162 and 191 bytes a flow. Prefetching took 64, 66 and 60. | no: 1d849614 |
| A second candidate in the flow index | within one large run | 2% of an instance: the long way fell from 34 to 20 ns, and prefetching rose by 6. The index keeps a byte of each hash, so one packet in fifty had been given the wrong record. | yes |
| No search of the pool for a new flow; handshakes tallied apart from UDP | by the profile | about 8 ns | yes |
| Full edge bundles wait for the end of the pass, so that two share a trip through the kernel | by the profile, beside jemalloc | 147 to about 135 ns in the kernel, which is near the noise | yes |
| A shard never waits for another's mailbox | not timed afterwards | Before it, each shard spent 0.5 s of 4 off its core while sending. | yes |
| 16 shards for 14; one delivery to a switch in each tick | not timed by themselves | | yes |
| Packets that made way for a message are read before the core is yielded | in turn, four pairs | **None shown.** The run without it was the better one each time, but the host was also faster or stole less in three. | no: 69e23cb0 |

## Through a scale at 25 Mpps
These are all the runs of one build that had the profile, [the switch's changes](the-switchs-turn.md) and [those to the overload control](floods-and-crowded-hosts.md). Each went from 40 instances to 64.
They are sorted by the runner's cost, and **that decides the result, whatever the setting**.

| setting | ns in the runner, instance and switch | stolen, s | p99 and longest delay, ms | settled, s |
| --- | --- | --- | --- | --- |
| a tick of 4 ms, and a copy that yields to a round of 4 ms | 257, 346, 218 | 0.1 | 28, 89 | 1.0 |
| yielding after a message | 260, 377, 222 | 0.1 | 16, 44 | 1.5 |
| none | 279, 410, 235 | 0.2 | 16, 48 | 1.6 |
| 3 ms and 3 ms | 303, 433, 245 | 2.3 | 21, 67 | 1.9 |
| yielding after a message | 311, 429, 250 | 0.5 | 17, 46 | 4.1 |
| the same with three control cores, under `perf` | 316, 470, 269 | 1.4 | 87, 177 | 5.2 |
| none | 321, 463, 253 | 3.4 | 92, 163 | over 4 |
| 4 ms and 3 ms | 324, 445, 259 | 2.1 | 113, 173 | 4.9 |
| none | 326, 449, 264 | 0.1 | 124, 204 | 7.8 |
| 3 ms and 3 ms | 330, 466, 274 | 3.5 | 320, 395 | over 4 |
| three control cores | 338, 464, 261 | 1.9 | 172, 251 | over 4 |
| none | 339, 474, 269 | 3.0 | 402, 506 | over 4 |
| 4 ms and 3 ms | 339, 467, 278 | 4.9 | 434, 558 | over 4 |

None lost a packet. Past a sum of about 1,000 ns the runner falls behind. A late runner also answers pings late, so moves are then aborted and [paced](paced-moves.md), which makes the scale longer still.
The tick, the copy's rule and the number of control cores therefore stay as they were.

## The profile is kept in the repository
Last time `make build` was left without it, because training needs a tool that Rust does not install, and takes a second build. But then nobody runs what was measured.
The file has 5 MB, or 1.2 compressed. A stale profile does no harm beyond the loss of its gain. It goes stale as a whole with the version, the compiler or a dependency, so it is made last before a release.
A newer instruction set was not tried, since a host that lacks it would no longer start.

## Wrong guesses
- **That huge pages would save the page walks.** Fetching a record and its bucket takes about 65 ns, nearly all of it in the prefetch instructions. Huge pages in the guest did not change that, probably because the host's own pages are small.
- **That the runner was starved by the scheduler.** Its shards were 400 ms late while getting 54% of a core each. A trace of context switches seemed to show idle cores, but that came of sampling by count: by time, the cores were 96% at work.
- **That the scale's copy was the cost.** Most of the rise is that 64 workers then take turns, and each switch visits 64 rings in place of 40.

## A fact about such machines
This guest gives its free memory back to the host. The first touch of a huge page took 19 ms on average and 104 at worst, during which its core does nothing else.
The runner's spare room is therefore on ordinary pages. It is one more reason not to give packet threads a heap of huge pages.
