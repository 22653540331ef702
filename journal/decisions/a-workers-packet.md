# What a packet costs in a worker

## The problem

At 25 Mpps, 1ebdd369 spent 459 ns a packet in an instance, by a profile of a scale on 32 cores of EPYC family 26. Of that, 103 were the kernel's and about 55 went on rings and turns.
This entry is about the rest, from the batch to the egress. At rest that came to about 245 ns: 72 to prefetch, 64 in the fast path and the egress, 15 to read and hash, and
about 85 to open, close and expire flows, which are a ninth of the packets. The aim was half. **The changes below gain about 50 ns by themselves. With long turns too, two later runs had 155 and 170. So the aim is missed.**

## Method

Hosts change their speed by a tenth from one minute to the next, which hides any gain under 30 ns. So variants were compared **within one run**: the 40 instances of `harborline` at rest took
two to four builds or settings in turn, under one profile of three seconds. A variant's sum then has a standard error of 3 to 8 ns, and a single function's about 1 ns. Every packet was checked.
No build had a profile for the compiler. Each comparison was made once unless it says otherwise.

The variants share the memory system, so this shows a change's own cost and not what it spares its neighbours.

## Roofline

With all cores busy, a line that is prefetched in a burst costs about 8 ns on huge pages and 15 to 20 on small ones. One that is waited for alone costs 100 to 150.
Straight code runs at about 12 instructions a nanosecond on this family: reading and hashing a packet is 190 instructions and 15 ns. The counts below are read from the code, and are estimates.

| | lines from memory | of those, dirty | lines from the second cache | instructions | floor, ns |
| --- | --- | --- | --- | --- | --- |
| an established packet | bucket, record, cursor, 1.1 of the bundle | 3.1 | 4 of the slot | about 550 | 33 + 45 |
| a step of a handshake or a close | those, and the slot's deadlines, the chunk and a VIP's counts | 5 to 6 | 4 | about 900 | 55 + 75 |
| an opening | about 17 of the slot, 2 buckets, the record, and 14 of a VIP or 5 for a port | 8 | | about 3,000 | 250 + 250 |
| an expiry | its chunk's 32 records in a row, 2 buckets, and 3 for a port | 6 | | about 1,000 | 150 + 80 |

With five steps, one opening and one expiry in 62 packets, the floor of this design is about 95 ns, if no wait overlaps with any work.

## What each change gains by itself

| change | ns a packet | kept? |
| --- | --- | --- |
| A short path for the five routine segments of a handshake and a close | `process`, `dispatch` and the ages fall from 27 to 5, and the short path takes 9 | yes |
| A VIP's counts in one hashed line of the slot, in place of two sorted lists | 11 to 1, and 2 more in prefetching | yes |
| A second candidate of the index is told apart with the policy's hasher, and not the table's copy in a cold line | 4.0 to 0.8 | yes |
| A backend's connections are counted by its number, and not in a map | 2.7 to 2.0 | yes |
| The backend is chosen from bounds, with no logarithm | 5.2 to 4.1. It was waiting for the list | yes |
| These five together | 328 to 307, 308 and 315 in user code | |
| [Tables on huge pages](tables-on-huge-pages.md) | 282 to 267 | yes |
| 112 packets in a batch from rings, in place of 56 | prefetching 48.6 to 44.4. With 224 it is 47.3, and the fast path slower by 5. With 32 it is 9 worse than with 56 | yes |
| The slot, cursor and record are prefetched again, two packets ahead | 44.2 to 39.3, and 49.2 to 43.1. Four ahead was no better | yes |
| Translating and sending in separate loops | None without that: 3 worse in one run, and level in the other | yes, since the second prefetch was only timed with it |
| A VIP's backends are prefetched for an opening | `choose` 3.4 to 1.2, and 4.1 to 1.1 | yes |
| A new flow's backend is not looked up again to see whether it has been retired | that lookup was 2.8 | yes |
| Ports that are always a service's stay out of the cuckoo table; one deal of slots where a route has one source port | none that showed | yes, since each is a line |
| Loading each line after prefetching it, in case the prefetch was dropped | **None:** 63 without, 68 with buckets and records, 72 with cursors too | no |
| Non-temporal prefetches of buckets and records | 7 worse, in the fast path | no |
| Full bundles leave in their own buffers, with no copy | **None:** 270 with it, 267 without. The copy is of a warm buffer, and without it each packet is written to a cold one | no |

The whole evening was then run on family 25, alternately with dcfef00f, which has the first five changes and lacks the rest. Stolen time was 1.1 to 1.7 s in each run.

| | ns in an instance | in switch and runner | bytes a flow | verdicts, and the longest delay of a moved flow in ms |
| --- | --- | --- | --- | --- |
| without | 433, 418, 419 | 479, 456, 457 | 177 | fail 77, pass 49, pass 44 |
| with | 408, 399, 388 | 486, 475, 460 | 179 to 180 | pass 51, pass 43, pass 43 |

So an instance gains 19 to 31 ns there. But switch and runner cost 3 to 19 ns more in the same pairs, and the sum fell by only 18, 0 and 28. Two threads share a core, and one that waits less for memory leaves less to the other: that is our guess.

## Wrong guesses

- That the first loads of the fast path, 14 ns, were held up by speculative store bypass being off. A test loop showed that it is on. A batch's lines simply overflow the nearest cache, and
  three dependent hits in the next one are 14 ns when a round of the loop is too long for the processor to begin the next.
- That the prototype's loads after prefetches, which gained 30 to 45 ns on 20 cores of family 25 in worker and runner together, would gain here. They may still do so there.
- That a VIP's live flows could be counted only once it has a limit, as in the prototype. Every VIP now has a default share.
- That the prototype's table of tunnels by slot would beat computing the choice. It is up to 256 cold lines in each turn, against 20 instructions a packet. That is reasoned, and was not built.

## The short path's rule

It calls the same tracker and the same update as the long way, and skips only checks that cannot apply: `Tracker::is_routine` rules out what those are for. An opening has no short path. It has some twenty rules
that would be written twice, and its cost was cache misses and not instructions. A property test compares the two ways, and transcripts of 400 simulated seeds, packet by packet, were the same before and after.

## Other traffic

| at rest | ns a packet in an instance | |
| --- | --- | --- |
| the NAT log on, with short turns | 588 against 356 | 147 of the difference is the log's own thread, three quarters of that in the kernel |
| the NAT log on, with turns of 8 ms | 460 against 325 | 67 in the kernel, for a sync in every turn. Most of the rest is JSON, which is written once for the spool and once for the file |
| sizes of 64, 576 and 1,400 bytes, at 12.5 Mpps with the same flows | 645, in a run of its own | half the rate doubles each packet's share of the openings and turns. Copies in user code are 77 |

The NAT log is the worst gap, and is not closed. Named tenants were not timed, since the runner cannot make their traffic.

## What stands in the way

Of about 220 ns in user code, prefetching is 41, translating 39, sending 16, reading and hashing 15, the short path 10, openings 20 and expiry 10. The rest is rings, copies and turns.
No line of code has more than 8. To halve it again would take one miss less for a lookup, which means records that lie where their hash says. A translated flow has two keys, and a table at half
load would pass the 200 bytes a flow.
