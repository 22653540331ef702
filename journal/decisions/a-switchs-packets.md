# What a packet costs in a switch, with long turns

## The problem

In `harborline` a packet cost 264 ns in a switch, and about 45 more on the worker's side of the rings. The aim was half.
With [long turns](../../docs/design/load.md#turns-and-ticks) alone it cost 188 ns at rest, and 335 during a scale. That rise is 3.7 cores, just when the host has none to spare.

**The aim is missed.** The functions that handle packets fell from 72 ns to 54, and a switch at rest costs 165 to 180 ns.
A scale raised that by 113 ns and not 147, in a build that also had moves in rounds. On family 25 they take a sixth off a switch's cost.

## Method

All figures are from 32 virtual cores of an EPYC of family 26, at 25 Mpps, with no profile-guided build, and with every packet checked, unless they say otherwise.
They come from `tools/cost --perf`, over 2 or 3 s of one run each. The host's speed changes by 10% from one run to the next, so the kernel's share of a run is given as a yardstick.
Variants marked * were turned on by a node's id, and compared within one run. A total is then good to about 5 ns, and a function to 2.

## The roofline

A tick of 8 ms gives a switch 1,000 packets a turn, 25 for each of 40 links. Each turn begins with nothing of that process in the TLB or the nearer caches.

| what a turn must do | count for each packet | each, ns | ns a packet |
| --- | --- | --- | --- |
| the kernel's copy out of the socket | 1.1 lines read and 1.1 written | measured | 8 |
| the rest of receiving | | measured | 10 |
| check and hash the headers, and number the packet | about 200 instructions | 0.1 | 20 |
| dirty the slot's route | 0.9 lines, on 64 pages a turn | 7 | 6 |
| write the ring | 1.25 lines | 5 | 6 |
| look up each ring's two pages | 0.08 pages | 70 | 6 |
| sleep and wake, once a turn | | measured | 15 |

That makes about 70 ns. Most of the rest is small functions that run once a turn, each of which finds its code and its data cold. Together they take about 85 µs a turn.

## What each change gains by itself

| change | ns a packet | kept? |
| --- | --- | --- |
| Each peer's widest range of hosts is worked out with the configuration. No branch depends on a packet's side, and what is unusual has left the loop. | Reading a packet falls from 30 to 22. Plain VXLAN does less for each datagram too, which was not timed. | yes |
| A label's words are made in registers, and a short packet is stored with no loop. | Numbering and writing fall from 19 to 17. The first form stored a label in halves and loaded it whole, and half of that function's time went on that one stall. | yes |
| The worker copies a run by vectors, and prefetches one ring at a time* | The copy falls from 13 to 5, and the prefetching rises from 4 to 7. | yes |
| The switch prefetches one link's room at a time* | 2 in a tier of 48 switches. With 200 it lost 7, since each ring's page was then looked up alone. | with the next |
| The first pages of all rings are looked up in one burst. | Prefetching falls from 18 to 12.6. | yes |
| Headers are copied into columns and checked by vectors, eight packets at a time. | Reading and hashing fall from 24 to 18. Finding the slots rose from 5 to 8 in that run, part of which had a tick of 4 ms. | yes |
| A tighter loop for writing a run | None: 15 against 14.6. A third of it was again a stall, on a count that was stored in 16 bits and loaded in 32. The count is wider now, which was not timed. | yes |
| An emptied map of forgotten packets is not looked into. | Collecting receipts falls from 13 to 2 during a scale. The map kept its node, so the miss would have stayed for the life of the ring. | yes |
| Only the packets that were set aside are copied out of a run. | Not timed by itself. The allocator's share of a scale fell from 15 to 12, and bundles sent again from 44,000 to 15,000, but moves had begun to go in rounds too. | yes |
| No search for an outage while every worker is heard, and none for the fence of a link on which nothing waits | About 1 during a scale | yes |
| Batches of 1,536 packets, and not 512* | 3 worse | no |
| The program's text on huge pages, shared by all processes* | None: 181 against 178 | no |
| The switch's heap and stack on huge pages* | 174 against 178. With the text too, 165. | no: it needs an allocator and a stack of our own, and 4 MiB a switch |

A scale also brings the switches 55,000 messages from the leader. Each took a cold turn of its own, which visited all 64 links. The cure is to leave them until the next tick, and belongs with [the ticks](../../docs/design/load.md#turns-and-ticks).

## The whole

On 32 cores of family 25, which has AVX2 and no AVX-512, 13e9d57f ran in turn with the same build less these changes. Each run was 8 s of `harborline` with one scale to 64, on a fresh seed, with no profile-guided build.
The shortened scenario had no limits on time, so the table gives the delays and no verdict. By the limit of 50 ms over the quiet median, only the fourth and sixth runs would have passed.

| run | with the changes | ns: instance + switch + runner | moved flows, p99 and longest, ms | longest pause, ms | settled, s | stolen, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | no | 528 + 332 + 280 | 152, 413 | 57 | 12.7 | 3.1 |
| 2 | yes | 529 + 292 + 280 | 70, 253 | 41 | 8.1 | 2.4 |
| 3 | no | 515 + 317 + 267 | 41, 128 | 56 | 7.4 | 0.9 |
| 4 | yes | 463 + 256 + 240 | 24, 49 | 25 | 3.4 | 0.6 |
| 5 | no | 497 + 309 + 254 | 36, 121 | 49 | 6.7 | 0.8 |
| 6 | yes | 480 + 265 + 246 | 25, 58 | 23 | 4.4 | 0.4 |

The runner's code is the same in both, and it was up to a tenth cheaper with the changes. So a part of the gain is a less crowded host, or a quieter one.

## Weighed, and not built

These are estimates, from the counts above.

- **One outbox a turn, in place of a ring for each link.** A turn's 80 KB would lie on 20 pages and not 40, which saves about 2 ns. One slow worker would then keep the whole outbox from being used again.
- **Receiving straight into shared memory.** The switch would write a quarter of a line for each packet, and the worker read two in place of 1.25. Every worker could also read every other's packets.
- **Routes of 8 bytes.** A turn's packets would touch 790 lines and not 880, and 32 pages fewer: about 3 ns. The epoch would be a second load.
- **Cursors of 4 bytes.** A worker's 5,000 packets would touch 3,200 lines and not 3,950: about 2 ns. The switch's incarnation would have to be checked elsewhere.
  Nothing stays in the caches from one tick to the next, so a smaller total size gains nothing by itself.
- **Faulting in the start of each ring.** Clearing pages costs a switch about 1 ns during a scale, so 300 MB for all rings would buy little.
- **Leases through the rings.** An idle tier of 200 switches and 64 instances takes 1.8 cores with the scheduler, and but for the kernel's wake-ups no function has over 4% of it. Under load the exchanges ride on turns that happen anyway, and cost about 8 ns at each end, by the functions' names.
  A ring would save the seal and the system call, which are half of that. It would do nothing between hosts, nor for an idle tier, whose nodes must be woken by a datagram.

## Wrong guesses

- **That narrower routes and cursors would matter most.** At 1,000 packets a turn over 16,384 slots, nearly every packet has a line to itself at any width.
- **That the cold functions were paying for the guest's page tables.** A function of three instructions can cost 1 µs a turn, but huge pages for the text changed nothing. The host's own pages are probably small.
- **That a loop which takes vectors in a small test does so in the program.** `find_ways` did not at first, because it summed the header's words with an iterator. The compiler paired two words before it had unrolled that, and then could not widen the loop. It cost 9 ns.
  No test would notice that again. Look for `ymm` registers in its code after changing it, or the compiler.

## What stands in the way

- The 85 µs of a turn that are not packets. Fewer switches on a host would remove most of it: with 48, each took a turn every 2 ms, and the report gave 99 ns a packet. That leaves out their idle polling.
- A route and a cursor are each a random line that every packet dirties. Only numbering by link, and not by slot, would remove them, and moves are built on the slot's numbers.
- Once any tenant is named, all tenants' packets take the general path. That was not timed.
