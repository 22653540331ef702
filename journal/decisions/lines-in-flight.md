# A switch waits for memory, one line at a time

## The problem

In `harborline` a packet cost a switch 211 ns at rest and 250 during a scale, about 5% more than in 2c715550. With 2,400 named tenants and the sizes of `eighth`, it cost about 600 at 11 Mpps.
A profile by instruction put 15 ns on one load in `sort`, whose line had been prefetched long before.

## Method

All figures are from 32 virtual cores of an EPYC of family 25 (Zen 4), with 200 switches, 40 instances and a tick of 8 ms, and every packet was checked.
Each variant was turned on by one bit of a hash of the switch's id, all in one build. The effects come from a regression over the 200 switches, in a profile of 3.3 to 3.5 s.
*Small* is `harborline` at 25 Mpps with 4 million flows, and a total there is good to about 2.5 ns. *Mixed* has the tenants and the sizes, at 11 or 12 Mpps with 3 million flows, and is good to about 7.
The changed functions had lost their profile-guided optimization, so totals of different builds cannot be compared.

## The roofline

A small program gave 480 processes a table of 256 KiB each, and had each read 512 random lines of it in a turn, with about 10 ns of other work for each. These are ns for a line, beyond that work.

| how the lines are asked for | on one core, while the others compile | on all 32, which all miss their caches |
| --- | --- | --- |
| not at all, in a loop like `sort`'s | 49 | 53 |
| 64 prefetches at a time, into the first-level cache | 36 | 40 |
| the same into the second-level cache | 10 | 32 |
| a loop of loads that does nothing else | 19 | 22 |
| one prefetch for each 10 ns of other work | | 25 |
| one for each 20 ns | | 13, or 10 if the pages were looked up first |

About 3.5 of each figure is the later use of the line. So on a busy host **a thread gets one line in about 20 ns, and prefetches beyond that are dropped in silence.**
A small packet needs about five: the socket's buffer, the switch's copy, the route, the ring, and a share of its link and of the batch. That is 100 ns, which can at best overlap with the computing.

## What each change gains by itself

| change | small, ns | mixed, ns | kept? |
| --- | --- | --- | --- |
| Receive offload for edge bundles, [on a second socket](no-receive-offload.md#bundles-got-it-back) | 14 | 52 | yes. These are of the option alone, without the second read of each batch. |
| Non-temporal stores into the rings, where the host has a tick | 8, and 11 in another run | 50, and 43 | yes |
| One route prefetched for each packet that is read | 8 | none | yes |
| The batch's own array prefetched ahead | 2 | 8 | yes |
| Routes prefetched in bursts into the second-level cache | 7 worse | none | no |
| Room in the rings prefetched into the second-level cache | 12 worse, and none if it is prefetched again from there | none | no |
| All links' state prefetched into it, in one burst | 5 | 9 | no. That was beside ordinary stores, and was not tried again. |
| The rings' headers prefetched into it | 6 worse | none | no |
| The rings' addresses gathered by loads before they are prefetched | none | none | no |
| Batches of 1,280 packets, and not 512 | 7 worse, since the larger array is cold | 8 worse | no |
| Reads of 43, 64 or 256 KiB from the socket, and not 128 | none | 16, 8 and none | no. It is within the noise, and a smaller read visits each link more often. |
| The pages of the receive buffers looked up before the read | 3 | none | no |
| The switch's own state prefetched as a turn begins | none | 14 worse | no |
| The datagram prefetched ahead of the parser | none | none | no |

Workers read streamed rings at the same cost. With only the odd instances' rings streamed, a packet cost those 427 ns against 416, and 937 against 924 with mixed sizes. Their translation, which reads no ring, differed by about as much.

## Named tenants

Once any tenant had a name, every packet from the tenants' side left the fast path. It was hashed by itself, and its lookups missed the cache one after another in four maps of the standard kind.

- Routes and tenants are now in tables that keep each key beside its value, and that say which line a lookup will read.
- A batch prefetches the lines of its VNIs, and then those of its routes. It remembers the group of next hops that its peer belongs to.
- The vectors hash the VNI as a third block of SipHash, so the slots are the same as before.

The lookups now take 25 ns a packet in the mixed runs, of which 15 wait for the routes' lines. The old path was not timed beside it, since the one run that would have shown it collapsed. Earlier runs put it at 100 to 200.

## The rings' first pages

A ring begins again at its first word only if it is empty. When large packets began to flow, or workers fell a tick behind, 8,000 rings reached new pages together, at about 8 µs a fault. That took 12 cores, and so kept the workers behind.
Each ring now gets its first 32 KiB as it is offered, which is 400 MB in a tier of 200 switches and 64 instances. That removes its first seven faults. It has not been shown to prevent the collapse.
A ring that stays behind still walks through all its pages once. To wrap early it would need a marker that the readers of 2c715550 do not know, and it would have less room until the worker had passed that.

## Every run

| build | traffic | verdict | ns in a switch | stolen in the turn, s |
| --- | --- | --- | --- | --- |
| 2421a3bb | small, 12 million flows | pass | 208 | 8 |
| 2421a3bb | mixed, 16 Mpps | collapsed, and was ended | 751 | the same turn |
| the first variants | small | pass | 293 | 4 |
| | mixed, 12 Mpps | fail: 30,805 shed, and a pause of 70 ms | 703 | the same turn |
| the second variants | small | pass, pass | 234, 245 | 3 |
| | mixed, 11 Mpps | pass, pass | 597, 649 | the same turn |
| all that was kept, with other changes of that day | small, while simulators took 11 cores | collapsed, and was ended | | 48 |
| | small | pass, with a longest delay of 112 ms | 267 | 52 |
| | mixed, 16 Mpps | collapsed, and was ended | 824 | the same turn |
| | mixed, 12.5 Mpps | collapsed, and was ended | 1,058 | 32 |

So the last build never ran on a quiet host, and the second socket's gain as a whole is not measured. Steering costs the sender 3 ns a packet over loopback.
On four cores of a crowded machine that build passed `rescue-small` in 9 runs of 11. One failure shed 135 packets [after the relief](../bugs/shed-after-relief.md). In the other a packet took 868 ms, and that was not traced. 2421a3bb passed 3 of 3 beside it.

## Wrong guesses

- **That the second-level cache would take the bursts.** On a quiet machine it halves the cost of a line. With all cores busy it drops them too, and in the tier it gained nothing. A benchmark of prefetching needs the rest of the host's load.
- **That the hypervisor had turned speculative store bypass off,** and so made each load wait for earlier stores. A loop with such stores was as quick as one without.

## What stands in the way

- The kernel's copy out of the socket: 17 ns for a small packet and 80 with mixed sizes, nearly all of it waiting for the sender's lines.
- The two pages of each ring cost 8 to 10 ns a packet to look up, and a link's state is 14 lines.
- About 80 ns are the fixed cost of a turn, in the kernel and in a hundred small functions, none of which has over 6.
- Links by UDP were not measured again.
