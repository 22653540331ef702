# A switch's turn, and the leases of a large tier

## The problem
With 200 switches and 64 instances on one machine, [the cores are full](the-delays-tail.md) at 25 Mpps, and a switch spent about 295 ns on a packet.
The aims were 130 ns in a switch, half of the 53 ns that a worker spends on its rings, and an idle tier that is several times cheaper.
**None is met.** A switch costs 15 to 20% less, a worker's rings cost the same, and an idle tier uses 2.3 to 2.9 cores in place of 3.7.

## Method
`harborline` with 64 instances, 3 million flows and no scale, at 20 Mpps, on 32 cores of an EPYC of family 26, with every packet checked. The host's speed
changed by 15% from one run to the next. So each variant was turned on by one bit of a node's id, and the two halves of the tier were compared within one
run, from a profile of 3 s. The total is good to about 10 ns in a switch, and a single function to about 2. Workers have uneven loads, so their totals are good only to 20 ns.
Rows marked * were run again with the halves exchanged. The first two rows come from a run that was overloaded, and carried 18 Mpps.

## What each change gains by itself

| change | ns a packet | kept? |
| --- | --- | --- |
| Steering without branches, with SipHash on eight packets at once | 50 in all. About 15 of that is the routes' prefetching, which the other half did one at a time. The hash itself falls from 10 to 2. | yes |
| Packets written straight into the ring | 37. That flatters it by about 12, since a bundle now costs more to copy into a ring. The sorting by link, which both halves had, costs 6. | yes |
| A link prefetched two links ahead, and not all in one burst* | 11 | yes |
| One reading of the clock in place of two; two checks skipped; a worker's maps of switches as sorted vectors | Not timed by themselves. `Watermark::review` and its vectors fell from 7 in the profile to about 2. | yes |
| A tick of 4 ms* | 32 in a switch and 12 in a worker. With half the nodes on it, p99 at rest was already 10 ms. | no |
| The first pages of all rings mapped side by side, 189ab3a9 | About 5 in prefetching. The build lost more than that, since two stores still went by the other mapping. | no |
| Each ring at another offset in its page, 273a8b67 | None: 307 against 308, in two runs | no |
| Real loads in place of prefetches | None, or up to 10 worse | no |
| A worker's rings prefetched between the runs that it processes*, 9a320e21 | None. The stall only moves. | no |
| The same for its receipts* | 22 worse | no |
| Batches of 116 packets in a worker, and not 56* | None | no |
| A worker's whole pass in one turn* | 27 in one run and none in the other | no |
| A switch that sleeps through its tick | About 40 worse, in a run of its own | no |

The slot hash did not change, so no stored state or mixed tier is affected. A hash from AES could have saved 2 ns more at most.

## The whole

| machine and rate | build | instance / switch / runner |
| --- | --- | --- |
| family 26, 20 Mpps, all passed | 0556340f | 471 / 365 / 301 |
| | the kept changes, with trial variants on half the nodes | 444 / 287 / 281, 450 / 296 / 284 |
| family 25, 25 Mpps asked, run alternately, all invalid | 0556340f | 990 / 690 / 526 at 10.5 Mpps, 721 / 420 / 411 at 16.5, 736 / 422 / 414 at 16.4 |
| | f00cef6d, which has other changes too | 712 / 370 / 451 at 16.6 Mpps, 628 / 321 / 418 at 19.3, 709 / 358 / 450 at 17.1 |

One run with a scale, at 22 Mpps, still collapsed, with packets 56 s late. It had none of that day's mends of overload control.

## Why it stops there
About ten processes share a core, so each turn begins with an empty TLB, and this host backs its guests with small pages. Touching a page costs 60 to 100 ns in a
loop of prefetches, and about 250 ns alone. That goes for code too: functions that only load one field show in the profile at over 1 ns a packet each.

| a switch | ns | a worker's rings | ns |
| --- | --- | --- | --- |
| parsing and checking | 32 | copying runs from another core | 16 |
| routes (64 pages) and sorting | 19 | looking at 200 positions | 12 |
| prefetching rings and receipts (128 pages) | 30 | writing receipts | 9 |
| numbering, writing and publishing | 50 | the rest | 15 |
| the kernel: the edge, wake-ups and clocks, estimated | 50 | | |
| over a hundred small functions, once each in a turn, estimated | 100 | | |

Profile-guided layout is the cure for the last row. We had guessed that the rings' pages were the main cost, and that a longer tick would halve it. But the runner already sends
in bursts some 4 ms apart, so a longer tick saves under a third of the turns. Compact rings, with a page of receipts owned by each worker, would save about 5 ns in a switch and 8 in
a worker by these profiles. They need a reply to the offer and a safe way to reuse a place, and were not built.

## Idle leases
Each worker asks each switch twice a second, and each request woke its switch. Asking less often is no option: a switch must hear a worker within half a lease in
order to forward at once, to stay ready and to report a death. Leases through rings would do nothing between hosts. So only the timing changed.

| cores in switches + instances, with no traffic | rings | UDP |
| --- | --- | --- |
| 0556340f | 2.12 + 1.58 | 2.28 + 1.40 |
| rounds in phase, which is kept | 1.17 + 1.69 | 1.05 + 1.28 |
| and a worker that ignores its socket for 1 ms after asking | 0.94 + 1.45 | |
| or four steps a round in an idle worker, 278ef766 | 0.99 + 1.20 | 1.03 + 1.11 |

Each is one run. All but the first row include 0.14 cores for reading keys, which was new. The last two rows delay packets: with four steps all cores are busy for 5 ms at a time, and
p99 at 300 packets a second rose from 11.7 to 15.5 ms. With sixteen it was 11.6. About 1.1 cores lie outside the bursts, in reports and housekeeping.

## Review
A review found no packet that the two paths admit or steer differently, and no fault in the rings' memory ordering or in the clock. It found gaps in the tests:

- The comparison of the two paths had no VIP, held port or named tenant. It has them now. The comparison of slots also passes under QEMU as `qemu64` (SSE2) and as `Haswell` (AVX2).
- The simulator's ordinary UDP has 4 bytes of payload, and the fast path needs 12. So the mutant for a packet's age, which had followed the code to the fast path,
  was out of its test's reach. Each path now has a mutant and a test.
- No test was aimed at a flow whose packets take both paths, at the 100 us between looks for a suspension, or at edge bundles that wait for a pass.

Two rules still take a round of leases to be 500 ms, though one that is coming into phase can last 531: `complete_at` in `detector/fences.rs`, and `note_partition` in `age/routing.rs`.
Each may then act 31 ms before the round's last request. No lease depends on either, and they were left.
