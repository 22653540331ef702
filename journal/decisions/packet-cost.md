# The cost of a packet in a large tier

## The problem
At 25 Mpps with 200 switches and 64 instances, 8a53ebb8 spends 677 ns a packet in switch and instance. The redesigns after it
[made that worse](../runs/large-tier-after-the-redesigns.md), so that the tier shed packets at rest. The aim was half of 8a53ebb8's cost, and the
roofline is about 80 + 120 ns. **The loss is made good. The aim is not met.**

## Method
`harborline` with no scale, 64 instances and 5 s, under `tools/cost`, on 32 cores of an EPYC of family 26, with fresh seeds and every packet checked.
Runs marked * were under `perf`. Each build ran once or twice, so **a difference of under 40 ns in a sum means nothing**. Smaller gains are read from the profiles.

| sitting | build | instance | switch | bytes a flow | verdict |
| --- | --- | --- | --- | --- | --- |
| 1 | 8a53ebb8* | 407 | 270 | 138 | pass; median delay 2.6 ms |
| 1 | a5c8ed13, after the redesigns | 518 | 278 | 132 | fail: 23 shed, p99 138 ms |
| 1 | the tick, and egress once a pass* | 420 | 250 | 132 | pass; median 4.5 ms |
| 2 | the same | 422 | 252 | 139 | pass, but the runner was 461 ms late |
| 2 | and one line a record* | 432 | 258 | 137 | pass |
| 3 | b92cd20e: and branch-free steering, tenants, grouped next hops, mimalloc* | 396 | 273 | 289 | pass |
| 3 | the same through both scales, 12 s | 402 | 286 | 333 | pass; longest delay 48 ms, settled in 2.5 s |
| 3 | the same at rest with no huge pages* | 1049 | 2749 | 218 | invalid: it shed 1.3 million, beginning in the fill. The cause was not traced. |

## What each change gains by itself
| change | gain | kept? |
| --- | --- | --- |
| The tick, with edge bundles closed once a pass | About 125 ns, and 2.9 million egress datagrams in place of 7.9. The median delay rises by 2 ms. That run also had `Routing` as a vector, and a runner with four control cores. | yes |
| A gap between edge bundles by the worker's rate, 612f29da | Not needed beside that. | no |
| One line a record, prefetching for handshakes, and a kept answer for freshness | **None shown.** `dispatch_batch` 76 to 75, prefetching 45 to 57, `insert` 8 to under 2. | yes. The record fills its line anyway. The other two should go unless a paired run shows a gain. |
| A link's `store` inlined, and its hot fields together | 27 to 24 ns in the profile, which is within its noise. | yes |
| Steering without a branch, with our own SipHash, 14c1efa0 | None: 43 ns before and 59 after, though tenants were added between the two. | no |
| Huge pages from mimalloc, b92cd20e | Prefetching falls from 52 to 35 ns in a worker, and from 18 to 13 in a switch. It more than doubles the bytes a flow, whose limit is 200. | no |
| The table's version in the ring | 13 spills in a run with two scales. Earlier builds had 1,000 to 2,000, but they also lacked the early word of flips. | yes |
| No trie for a network with one route | The lookup was 19 ns in the profile. It was not timed afterwards. | yes |

A prototype took each batch in two passes, the fast path first. We kept one pass, and predict the unusual packets from their flags and records, so that packets keep the order
in which they were read. The prototype's measured gain of about 40 ns in the worker did not appear. Whether the second pass accounts for it is not known.

Not built: the first 2 KiB of all of a switch's rings on one huge page, worth about 30 ns in the prototype. A page of receipts for each worker needs a reply to the ring's offer.
mimalloc's purging was not tuned, and jemalloc was not tried.

## Profile-guided optimization
`tools/pgo/build` trains on two small tiers: one with rings and bundles, and one with UDP and plain VXLAN. We timed it on a third, with 4 instances, 8 switches,
750,000 flows and 1 Mpps, on three cores of a busy machine. The builds ran alternately, and every run passed. It was not timed at full size.

| build | instance + switch, ns a packet | median sum |
| --- | --- | --- |
| 8a53ebb8 | 537 + 747, 587 + 810, 544 + 747 | 1291 |
| 2c846dc7 | 540 + 627, 564 + 670, 547 + 611 | 1167 |
| 2c846dc7 with the profile | 504 + 584, 424 + 577, 520 + 624 | 1088 |

That is about 7%. `make build` does not use it, since it needs a tool that Rust does not install by default. We considered keeping the profile in the repository instead.
It has 4.8 MB, and stops matching as the code changes. Link-time optimization and a newer instruction set, which the prototype also had, were not tried.

## The tick's rule, and the races that shaped it
| rule tried | what broke | change |
| --- | --- | --- |
| In proportion to the rate, from zero, 923ca369 | Four races. At 10,000 packets a second it waited 100 µs to gather one packet. | |
| None where it would gather under two packets, 1f4f7dbe | Five races. A step to twenty times the load took 219 ms, and a small store overflowed in a pause. | The short wait between reads stays, and the tick begins at 20,000 packets a second. |
| By one measurement of 10 ms | Unfair shedding among switches that keep stalling. A switch takes the backlog of a stall for a high rate. That is probably also why the prototype failed `an_overload_that_follows_a_stall_soon_has_a_short_queue`. | It goes by the lower of two. A link whose packets wait for room does not wait for the tick. |
| The same in a move | With 14 ms between hosts a held packet took 50.5 ms. | A worker in a move has no tick for datagrams. |

The simulator used to draw a wait for each input, so a busy node always woke early. It now waits out any delay of 1 ms or more.

## Where the time goes
From sitting 3, in ns a packet. The profile includes idle polling, which is 45 in an instance and 120 in a switch.

| instance | | switch | |
| --- | --- | --- | --- |
| kernel: egress and polling | 109 | kernel: polling and the edge | 130 |
| the fast path, with its route | 83 | parsing and steering | 63 |
| rings | 53 | rings and links | 50 |
| opening and closing | 55 | numbering and storing | 37 |
| prefetching flows | 40 | reading the clock | 20 |

No single line has more than 11 ns. The largest are the first write to a ring's lines (11), the route (9) and the first touch of a record (9).
Ticks of 4 ms would spread the cost of rings, egress and system calls over twice the packets. We did not try that, since p99 in a scale is already 15 ms against an aim of 10.

## Review

A review read the tick, the version in the ring and the cached freshness, and found no wrong answer. It timed nothing.

It traced why three races in `drift.rs` now wait 115 ms for a restarted instance. The product is no slower: the instance is down for 10 ms, and joins after the 100 ms of `JOIN_RETRY`, which has not changed.
The drain that began after 30 ms was planned to the dead incarnation, rolled back at the join, and planned again a millisecond later. With three seeds of eight the slot then went to another instance.
With the others it flipped after 119 ms, so the hand-over that those races test comes within a few milliseconds of where it was.
