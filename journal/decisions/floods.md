# A flood costs its own share

## The problem
At the default settings, a flood at one VIP could hold 94% of every flow table and block a drain. Each packet that was refused drew an answer.

## The room
| option | why not, or what it gives |
| --- | --- |
| Stop recording flows, and go on by hash | A change of backends then remaps live flows. |
| Evict flows that are not assured | An evicted UDP flow could change its backend. |
| SYN cookies | They stop neither UDP nor finished handshakes. |
| A fixed third for each VIP | It was tried before. An honest service stopped below the autoscaler's threshold. |
| **Half of what is free, with the autoscaler counting the largest VIP three times** | One flood holds a third, and two hold half. No flow is ended. |

- **The share is the worker's, and not each slot's.** Small slots differ by chance, and after a death the surviving slots are twice as full as the inherited ones. A slot that has half of its part has the worker count that VIP in all its slots, every 20 ms.
  Other VIPs cost one look at the slot's own count for each new flow.
- **TCP and UDP have a share each.** Every VIP takes UDP unless it is told not to, so with one share a flood of UDP would shut out a web server's TCP.
- **No share is under an eighth.** Without that, four VIPs that together have half of all flows would be refused once the tables are 80% full. The price is that eight flooded VIPs reach the reserve, where they would have held 80%.
- **It is a share of `max_flows_per_instance`,** and not of what the worker's slots can hold. More instances add no slots, so the autoscaler could not help a service that met such a share.

## The wait
Packets from outside counted by their target only if their source was rare. So beside a flood from 50 to 500 sources, a tenant with a tenth of the queue was shed first. They now count by their target whatever their sources.
But a tenant that is shed last still waited 150 ms at each crossing: 120 in the switch, and 30 at the worker.

A worker takes each slot's packets in the order of their numbers, so nothing can overtake there. A flood therefore gets a second queue in the switch, and only 15% of the window.

| attempt | result in the simulator |
| --- | --- |
| To call any party with half of a busy link's packets a flood | It held back honest traffic while the worker was behind for a move or for another switch's backlog: 93 and 110 ms, where 50 are allowed. The party must also exceed its window's rate, and have three quarters. |
| To begin only once the worker says that it is behind | The queue at the worker is 25 to 50 ms long by then. The first requests took 50 to 150 ms. Large tiers still do this, since their calm links have full windows. |
| To begin in any lasting overload | One link could begin and its neighbours not. It then lost its part of the worker, and shed open flows' packets where SYNs would have done. So a flood of under 1.5 times capacity gets no queue. |
| To withhold the same from a distant switch | The worker idled for 30 ms as the flood began. The flood now keeps twice the shortest round trip. |
| To withhold nothing for 3 s after the worker has idled once | On real processes the median request took 55 to 74 ms. Halving, and growing back in a second, gave 35. |
| To withhold 75% | A request took 32 ms, where it takes 19. |

### On real processes
One worker had a core, three switches shared two, and the traffic had one. **The machine was crowded:** its load average was 55 to 147 on 32 cores, and other tests ran on the same cores. These are development builds, and one run each of 5 s.
The build also had the third attempt above. A request is four packets of the default tenant through the NAT, and took about 1 ms with no flood. The flooded worker was then drained, under the same flood.

| flood | sources | offered, carried (thousands a second) | median, longest request (ms) | drain |
| --- | --- | --- | --- | --- |
| SYNs, at ad4df48b, on a quieter machine | 100,000 | 1,000, 380 | 352, 477 | 28 s |
| SYNs | 1 | 900, 381 | 49, 99 | 5 s |
| SYNs | 200 | 900, 200 | 57, 135 | 41 s |
| SYNs | 100,000 | 900, 233 | 51, 94 | 46 s |
| UDP | 1 | 800, 772 | 20, 91 | 2 s |
| UDP | 200 | 800, 230 | 46, 138 | not over in 50 s |
| UDP | 100,000 | 800, 305 | 45, 125 | not over in 50 s |
| handshakes | 1 | 916, 459 | 45, 130 | 6 s |
| handshakes | 200 | 766, 227 | 62, 103 | 34 s |
| handshakes | 100,000 | 750, 220 | 46, 119 | not over in 50 s |

None of the tenant's 816 requests in those nine runs was lost, nor any of 3,041 during the drains, and its 200 open connections all went on. During a drain a request took up to 522 ms.
One more run had three cores in all, so that the drain's destination shared one with the switches, and 550,000 datagrams a second from 100,000 sources. Its drain was not over in 130 s.
Meanwhile 10 of 866 requests had no answer within a second, and then 25 of the 200 connections had none. That was not traced.
**So the 50 ms are not shown on real processes, and neither is every drain.** They need a quiet machine. The cost to a calm link, one more comparison for each batch or packet, was not timed.
