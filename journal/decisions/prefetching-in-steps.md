# A worker's misses, page lookups and page faults on family 25

## The problem

In `harborline`, 2421a3bb spent about 450 ns a packet in an instance. Prefetching took 94 of those, translating 59, reading rings 40, copying 35 and sending 24, and the kernel 84.
[The earlier trials](a-workers-packet.md) were made on family 26. With 2,400 named tenants a worker spent about 115 ns more. And a scale cost the workers 60,000 page faults a second.

**With small packets, the functions that were changed cost about 12% less, and a whole instance about 6%. That is far from the roofline.** With the new tables of routes, tenants cost about 60 ns less, and three
quarters of the tables' page faults are gone. None of the new builds had a fresh profile for the compiler, so the figures should improve a little with one.

## Method

The host's speed drifted by a quarter between runs. So one build had a switch for each variant, and **all workers changed their variant together every 53 ms**, by the wall clock. The
samples of one profile were sorted by their times. Unlike variants that go by a node's id, each then has the same load, and its effect on its neighbours is included. A single function is good
to about 2 ns, and a sum to about 8. The tier was 40 instances at rest, with a tick of 8 ms, and every packet was checked. Commit 613cceae has the switches of the second build.

Between builds there is only a rough yardstick, which is the time in parts that did not change.

## Roofline

A test loop did 400 instructions and changed one cold line for each item, in tables of 26 MiB on huge pages. In ns an item, of which the instructions alone take 43:

| lines | a burst of 112 prefetches, then the work | prefetched 8 at a time, 16 ahead |
| --- | --- | --- |
| at random | 90 | 62 |
| on only 400 pages | 144 | 48 |
| at random, sorted in lots of 900 | 97 | 55 |
| all 4,480 sorted | 110 | 51 |

It shows two things. **This processor drops the prefetches beyond about two dozen that are under way.** A burst on few pages is the worst case, since no page lookup slows it down. And **a line costs
5 ns if its page is known, and 19 if not,** even on huge pages. The likely reason is that the hypervisor backs them with small ones. A prefetch holds up what follows until its page has been looked up, so that wait
overlaps only with other lookups, and hardly with work.

A packet needs a record and a bucket on unknown pages, and about three more lines: its cursor, its place in the ring and its place in the output. That is about 55 ns. It also takes about 1,300 instructions in user code, by
our count from the listings, which is 140 ns at the loop's rate. So the floor of this design is near 200 ns before openings and the kernel, and most of it is instructions.

## What each change gains by itself

In ns a packet. The first number of each pair is without the change.

| change | result | kept? |
| --- | --- | --- |
| Buckets, records and cursors are prefetched only to the second-level cache, which drops fewer | prefetching and translating together: 208 to 189 in bursts, and 177 to 167 in steps | yes |
| Each step of prefetching runs one group ahead of the next, in place of bursts for a whole batch | 189 to 167 in the first build. Against bursts with short loops, as before, **none:** 148 to 154 | yes, since the next rows need it |
| Groups of 8, 16, 32 or 64 | 8 is about 10 worse, and the rest are level | 32 |
| The next batch's runs are prefetched a few lines with each group, and the first lines of eight rings together | rings and copies: about 50 to 35. The eight together are 4 of that. This row includes the prefetching of the output, below | yes |
| A packet's lines are prefetched again, two packets ahead, as before | translating: 77 to 62 | yes |
| The records are prefetched again before they are read, and the cursors too | none: 154, 152 and 150 | no |
| The output's buffer is prefetched as packets are translated | none with small packets. With mixed sizes, copying falls by 22 and prefetching rises by 11, and the sum of user code was level | no |
| A tenant's entry, its VNI's and its route are prefetched, in three steps | sending 74 to 43, and prefetching 17 more. With the standard maps, sending had been 99 | yes |

These were compared between builds, so only a function's own figure means anything. With tenants the rate was 12.5 Mpps, which doubles a packet's share of what goes by flows.

| change | result |
| --- | --- |
| Translated packets are counted in a list by network, in a loop with no branch | with tenants 33 to about 21, and otherwise 9 as before |
| The count of tenants' ports first gathers the flows, with no branch | 20 to about 15 |
| The route of a tenant's new flow is prefetched | its lookup was 10, and is now under 6 |
| A chunk knows which of its records are closed or in a handshake, and expiry reads only those unless an open one may be due | 5.8 to 2.1, for a byte a flow |
| A charge tells a translated flow by its direction. By its kind, the compiler had made a branch that was wrong half the time | not timed by itself |
| A huge page is kept ready while the tables grow | faults in allocating tables, over two scales: 72,000 to 19,000. The peak was 179 bytes a flow, against 181 |

## Every run

| build | traffic | instance / switch / runner | stolen | verdict |
| --- | --- | --- | --- | --- |
| 2421a3bb | two scales | 480 / 269 / 308 | 10 s | fail: 231 ms |
| first, nine variants | at rest | 443 / 244 / 298 | 10 s | pass |
| the same | at rest | 469 / 261 / 322 | 0 | pass |
| first, three variants | tenants and mixed sizes | 853 / 592 / 495 | 0 | pass |
| second, nine variants | at rest | 463 / 280 / 338 | 29 s with the next | pass |
| second | two scales | 429 / 269 / 276 | | pass, with a longest delay at rest of 120 ms |
| second, four variants | tenants and mixed sizes | 916 / 982 / 646 | 2 s | **invalid:** it shed 9 million packets from the first 0.2 s on. We did not trace it. Rings that run onto fresh pages were later found to do that |
| b31d1ca8's changes | at rest | 368 / 240 / 246 | 1 s with the next | pass |
| the same | two scales | 425 / 270 / 247 | | pass |
| the same | tenants and mixed sizes | 764 / 533 / 445 | 0 with the next | pass |
| 2421a3bb | at rest | 337 / 189 / 233 | | pass |

The last row is the old build, and the cheapest of all: the host was quick then. For each ns in the kernel it spent 6.6 in user code and 5.0 in the functions that have changed, against 6.2 and 4.4 in the
eighth row. That is where the 6% and the 12% come from, and it is one pair of runs.

A tenth of the evening on four cores was too much for them while others compiled. 2c715550 passed it at 425 ns, 2421a3bb failed at 478, and the new build was invalid at 524, with a quarter of those cores taken by other work.
So **we have no sound comparison with the release.** The one cost that is plainly new since then is the counting of packets as the socket takes them, about 9 ns, and it remains.

## Wrong guesses

- That a pipeline would hide most of the misses, as it does in the test loop. It moved them. The first build read a bucket and asked for its record in one loop of 60 instructions, and that one prefetch took 28 ns, against 13 in a loop
  of its own. Few rounds of a long loop are in flight at once, so few page lookups overlap.
- That the runs of 46 fresh pages in a move were blocks above the allocator's threshold for mapping. The heap was being trimmed after each part, which was mended separately.

## What stands in the way

At rest, of 317 ns in user code: prefetching 70, translating 55, sending 27, reading and hashing 25, copying 23, rings 18 and counting 8. The rest is in some hundred functions that open and close flows, none over 6.

- **Page lookups.** In a turn of 8 ms a slot has a dozen packets, spread over the whole pass. Sorting the pass by slot would share each slot's pages among them. By the test loop that is worth up to 40 ns, less about 15 to sort and to
  read the packets out of order, and less still with a shorter tick. It was not built. Cursors by switch, and not by slot, might save 10.
- **Sending** is one chain of dependent loads and multiplications, from the route to the end of the bundle. Two loops would overlap it better. That was not built either.
- **With mixed sizes** a byte is still copied three times in user code, for 89 ns, and the kernel spends 80 on clearing its pages and copying again. Most of that is the wait for cold lines, which one copy less would not remove.
- Two threads share a core, so what one saves in waiting the other partly loses.
