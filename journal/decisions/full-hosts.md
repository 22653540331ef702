# A full host must send fewer datagrams

## The problem

`harborline-udp` [shed millions of packets](../runs/udp-and-rescue-against-the-release.md) on a slower machine, and a packet cost more the more was shed.
On an EPYC of family 26 the same happened at 8 Mpps: the tier delivered 3.1. It sent 18.7 million bundles, 3.2 million probes, and 14 million datagrams from the workers, where one for every four bundles was meant.

The simulator showed it too. With 200 switches, a thousand packets took 267 datagrams at 90% of a worker's capacity, and 433 at 110%.

## The causes

Each was a rule that is right for three switches, and that acts just when a worker has no time to spare.

| change | datagrams for a thousand packets at 50%, 90%, 110% and 200% load |
| --- | --- |
| before | 361, 267, 433, 405 |
| A worker that is behind gathers acknowledgements for 32 ms, not 8, and the window allows for that. | 361, 229, 278, 211 |
| And its switches no longer cut bundles at 10 ms and datagrams at 500 bytes. | 361, 211, 178, 115 |
| And a bundle that a new stamp or a flip has closed waits for the switch's next moment. | 348, 203, 177, 117 |
| The same, with the window stretched by 16 ms in place of 32. This is what ships. | not run, not run, 162, 161 |

These are from the simulator, with datagrams that take up to 6 ms. The window's stretch decides the delay at twice the capacity: 163 ms before, 209 with 32 ms, 169 with 16, and 487 with none, since the worker then starves and its switches take that for a stall.
To leave out the tail probe of a link whose window is full gave 103 datagrams, but delays of 317 ms for the same reason. It was dropped.

We had also suspected retransmits. They were one packet in ten thousand.

Two more changes came from profiles. A link sent a probe whenever an acknowledgement was 8 ms late, though its bundles were asking for one too. Without those, probes fell from 1.7 million in a run to 0.6.
And a link now skips the polls in which only packets have joined its open bundle. That was not timed by itself, and the profile promised 2% at most.

## That was not enough

The tier then carried 7.7 of the 8 Mpps, but still fell a second behind in a scale. At 64 instances its 12,800 links fill the machine at a gap of 16 ms, nearly whatever they carry.
So the gap now grows in steps, to 24 ms and 32 ms, when a quarter of a node's input waits over 4 ms and 8 ms. And a switch that is short of CPU reads its input only every 4 ms.

These are all the runs on the EPYC of family 26, of copies of the scenario that were cut to between 7 and 14 s. Other work was on a few of the cores in most of them, so the longest delays are too high.

| build | Mpps offered | delivered | ns in instance and switch | p99 and longest delay of a moved flow, ms | shed |
| --- | --- | --- | --- | --- | --- |
| 0556340f | 8 | 3.1 | 2,966 + 4,909 | 13,237; 13,652 | 10,459,705 |
| the first table's changes | 8 | 7.7 | 1,424 + 1,587 | 1,803; 2,087 | 1,964,861 |
| and fewer probes and polls | 7 | 7.0 | 1,546 + 1,649 | 705; 896 | 304,986 |
| and a better test of whether a worker is behind | 8 | stopped after 55 s | | | |
| the same | 7 | 6.8 | 1,698 + 1,743 | 1,082; 1,360 | 521,614 |
| and a switch's steps, up to 24 ms | 7 | 7.0 | 1,592 + 1,622 | 38; 87 | 0 |
| up to 32 ms | 8 | 8.0 | 1,421 + 1,380 | 39; 83 | 3,298 |
| the same | 5 | 5.0 | 2,180 + 2,319 | 36; 151 | 4,815 |
| the same | 6 | 6.0 | 1,776 + 1,914 | 34; 81 | 0 |
| and fixed ticks of 4 ms in switches and 2 ms in workers | 6 | 6.0 | 1,678 + 1,645 | 31; 74 | 0 |
| or of 7.5 ms in switches | 6 | 6.0 | 1,692 + 1,495 | 36; 92 | 0 |

None passed. Eight more runs were on an EPYC of family 25, whose hypervisor took between one and two cores in the six at 5 Mpps. None of those passed either.

| | Mpps | shed, thousands | longest delay, s |
| --- | --- | --- | --- |
| a switch's steps | 5 | 670; 869 | 1.4; 2.6 |
| and the fixed ticks | 5 | 1,126; 746 | 3.2; 2.5 |
| the switch's tick alone | 5 | 479 | 1.8 |
| both ticks, and a busy thread gives way after 1.5 ms in place of 4 | 5 | 4,102 | 6.5 |
| a switch's steps | 7 | 222 | 2.4 |
| and the fixed ticks | 7 | 71 | 0.75 |

There the mean gap stayed near 23 ms while workers were far behind. So a worker now takes the steps too, as far as the times between its own turns bear out that the wait was for a core and not in the network.
That, and the tick as it ships, were not timed by themselves.

## Where it stands

**`harborline-udp` still fails.** The whole scenario ran twice on the family 26, with everything above. Both runs delivered 5.0 Mpps, at 2,237 + 2,205 and 2,167 + 2,274 ns a packet.
The longest delay of a moved flow was 124 and 62 ms, and they shed 33 and 3 packets, the first while the flows were being opened.
All runs from the fourth row of the second table on had a trial version of the overload meter and of the ranking of senders.

We then asked whether the steps come too soon. These are single runs with one scale, without the tick or a worker's steps.

| steps to 24 and 32 ms | Mpps | verdict | p99 and longest delay of a moved flow, ms | shed |
| --- | --- | --- | --- | --- |
| none | 5 | pass | 23; 55 | 0 |
| at waits of 4 and 8 ms, as shipped | 5 | pass | 27; 51 | 0 |
| at 8 and 16 ms | 5 | fail; fail | 31; 67 and 26; 57 | 369 and 37 |
| the same | 7 | fail | 73; 227 | 6,313 |

Later steps gain nothing that shows. At 5 Mpps the steps may cost a few milliseconds, and at 7 they prevent a collapse, so they stayed until the [review](#review).

Without that trial version, 572e550f took turns with 8a53ebb8 on an EPYC of family 25. Its hypervisor took two to ten cores, so this is no fair comparison.
8a53ebb8 timed out both times, with no report. 572e550f timed out once. Its other run was invalid: it delivered 4.6 Mpps at 2,697 + 2,399 ns, shed 1,992,471 packets, and delayed one by 3.9 s.
The switches sent 23.7 million datagrams in it, and the workers 10.3 million. The third pair was not run.

## Why 12.5 Mpps is out of reach

This is where 28 cores went in a scale at 7 Mpps, in the third run above. No function has over 4%.

| | cores |
| --- | --- |
| the kernel's network stack | 8.8 |
| scheduling, polling and page faults | 3.5 |
| seals | 1.8 |
| the rest of the switches: steering, links, and packets that waited for a window | 6.1 |
| the rest of the workers, over half of it for flows | 6.4 |
| the rest of the traffic generator | 2.2 |

Nine or ten processes share each core, so nothing stays in a cache, and a datagram costs about four times [what it does alone](udp-between-hosts.md#the-roofline).
Only a longer gap would make room for 12.5 Mpps, and the 50 ms do not allow one.

## Review

**The steps broke the 50 ms where the old code kept them.** In the simulator, with switches that get a core every 10 ms and a hold that lasts its 30 ms, the longest delay was 56.5 ms. With a linger of 16 ms it is 47.1.
A worker also counted its idle time as a wait for its core, so a network with jitter could have drawn the same steps.

So the step to 24 ms is gone, and a worker asks for 16 at most. A switch goes to 32 only once a quarter of its input waits for 34 ms, when a linger of 16 would lose the 50 ms too.
**This was not timed.** The tables above suggest that it costs nothing at 5 Mpps on the family 26, and that it gives up most of the gain at 7 and 8 Mpps, where no run had passed.
The switch's tick stays. It changed the longest delay by between -1.5 and +3 ms, and that stayed under 48 ms for waits of 2.3 to 10 ms. A wait of 12 ms gives 54.

**The tail probe of a link that doubts its owner covered only half the cases.** It asked whether the link was in doubt at its last bundle. The doubt can begin later, when the last ack ceases to count.
With 200 switches, a move and a network that reorders, packets then took up to 63 ms with no fault. It now asks whether the link is in doubt now, and a race holds that under 25 ms.

**A relay was chosen by a worker's name, not by its life.** A switch that knew of a restarted instance only by a redirect sent its bundles to the dead process, until 200 ms of silence made it bypass that. They now go directly.

The rest was only read:

- Each part is sealed for its own worker and life, so a relay needs no key. It goes on relaying through a rotation, a lapsed lease and a fence. Every build of format 7 has relays, and no older one can join it.
- The envelope is not authenticated. Forged ones can fill a mailbox of 32 MB, or 8 MB of pieces, and so lose bundles, which are sent again.
- A stuck thread delays its siblings' packets from some switches by about 200 ms, and again every two leases until it is fenced. No test stalls one thread, and the simulator has no relays.
- `gathers_until` is never later than the link's next flush. A doubt, a new ring and a shorter gap do not reset it, and so take effect at most one linger late.
