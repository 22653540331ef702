# What UDP between hosts costs

## The problem

`harborline-udp` runs 200 switches and up to 64 instances on one machine, with every link on UDP. At 5 Mpps a packet cost about 5,000 ns in switch and instance, against 700 on rings, and each scale delayed packets by 200 ms.
All figures here are from one 32-core EPYC of family 26, a virtual machine.

## The roofline

A small C program sent 600-byte datagrams over loopback to 64 sockets that another core read. Two runs, in ns for each datagram:

| sent by | to send | to receive |
| --- | --- | --- |
| `sendmmsg` of 64, header and payload apart | 3,465 and 3,598 | 585 and 787 |
| the same from one buffer | 3,463 and 3,991 | 610 and 807 |
| `sendmmsg` of 4 | 3,914 and 4,104 | 620 and 668 |
| a connected socket for each destination | 3,695 and 3,848 | 641 and 491 |

So a datagram costs about 4.2 µs however it is sent, and 1,800 bytes cost no more. We had guessed that connected sockets would save the route lookup. They save nothing that shows.

12,800 links that send every 8 ms make 1.5 million datagrams a second at 5 Mpps, and 1.6 million at 12.5. Acknowledgements add 0.2 million. That is 7 cores in the kernel at the least, of the 28 that the scenario has.
In the tier a datagram costs about 15 µs, since nine processes share each core and nothing stays in its cache. The profile is flat: half is the kernel, and no function has over 4%.
Sealing is 8%, nearly all of it cache misses on keys. At that cost datagrams alone would fill the machine, so the number of datagrams is what matters.

## What we did

1. **A switch's links send at the same moments.** The gap is rounded up to `linger` over a power of two. Links used to send a quarter early, each in its own time.
   A version that kept a round's state in the switch was written first, and never run. It tied every link to the mean of all gaps, and the present one needs no state.
2. **A node that is short of CPU asks for twice the default `linger`.** The sign is that a quarter of its input has queued for over 2 ms.
   To raise the default would be simpler. But a busy node's own tick already asks for the longest gap, so hosts with cores to spare would double their delay for nothing.
3. **A bundle may be as long as a jumbo frame at any MTU.** See [below](#an-mtu-of-1500).

These are all the runs, of a copy of the scenario that was cut to 11 or 12 s. Each is one run with a fresh seed, so small differences mean nothing. Other changes to the product came in between, among them longer overload windows before the fourth row.

| build | `linger` | ns in instance and switch | datagrams of packets | longest delay in a scale | shed | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| a5c8ed13 | default, 8 ms | 2,422 + 2,765 | 25.6 M | 243 ms | 232,000 | fail |
| with one turn a tick | default | 2,200 + 2,576 | 25.7 M | 181 | 69,000 | fail |
| the same | 16 ms | 2,002 + 2,355 | 18.9 M | 140 | 27,000 | fail |
| with change 1 | default | 2,332 + 2,672 | 18.7 M | 1,321 | 3,000,000 | fail |
| the same | 16 ms | 1,981 + 2,219 | 12.7 M | 46 | 7,200, while the flows were first opened | fail |
| with changes 1 and 2 | default | | | | | stopped after 45 s, with no result |
| the same | default | 1,904 + 2,394 | 16.3 M | 37 | none | pass |

Change 1 alone takes a quarter off the datagrams, yet its run at the default was the worst of all. The tier fell behind in the first scale, and had twice the acknowledgements of the next run. Whether the change made that worse is not known.
The cost of a packet falls little, because polling threads spend whatever time is freed on shorter turns. The whole scenario and higher rates have not been run.

At first change 1 applied to tiers of any size. Four races that run close to their limits then failed, and a tier of three switches has nothing to gain, so it now begins at 25 switches.

## An MTU of 1,500

Each full bundle used to leave at once, in a datagram and a trip through the kernel of its own. GSO needs datagrams of one size.
To pad them would add about 40% to the bytes of mixed traffic, by estimate, and a full-size packet would still need two. But a link could already cut a long bundle into equal pieces and repair each by itself. So the change is only how long a bundle may grow.

One instance and three switches on four cores carried 100 kpps of plain VXLAN, sized 7:4:1 of 64, 576 and 1,400 bytes, with `linger = "8ms"`. The runs took two seconds each, in turn, beside other work on the machine. Every packet was checked.

| ns a packet, switch and instance | run 1 | run 2 | run 3 | packets a trip |
| --- | --- | --- | --- | --- |
| 1,500, before | 9,008 | 9,849 | 8,855 | 4.7 |
| 1,500, with changes 1 and 3 | 8,655 | 7,856 | 7,703 | 33 |
| 8,900, with changes 1 and 3 | 8,006 | 7,507 | 6,958 | 33 |

Change 1 then still rounded these gaps, by 0.5 ms at most. With the bundled edge at 200 kpps, one run each gave 4,633, 3,552 and 2,577 ns. There `mtu` also limits the bundles to the next hop.

Three races failed with long bundles, and each showed a case where they do harm. A successor is given whole bundles, so a long one may span only `linger` and 2 ms. A buffer that is filling should not wait for one.
And a worker that is behind takes a bundle whole: with long ones a scale under overload took a median of 630 ms at eight start times, against 513. So an overloaded worker still pays the old price.

## Not done

- [One datagram for all of an instance's workers](ten-times.md#a-link-for-each-instance).
- A worker that is behind acknowledges every 8 ms, even if no window is full. That is the feedback which turns a crowded core into a collapse. It [was mended later](full-hosts.md).
- Keys and replay windows in a flat array, prefetched for each batch. The profile promises 2 to 3%.

## Review

A review found that the doubled linger and a full hold can [add up to over 50 ms](../bugs/long-linger.md). It also restored promise D53, which the pacing of long backlogs [does not keep](../bugs/slow-backlog.md).
It read the pacing, the common moments and the pieces, and found no way for them to lose or reorder a packet. It timed nothing.
