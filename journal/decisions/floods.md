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

### The room during a drain
The share was of the worker's whole room, however few slots it had. So under a flood both ends of a drain filled up again after every move. No test saw that, because none flooded while slots moved.
On a real tier 2.7 million flows became 9.4 million. The destination refused other tenants, and the drain was rolled back after 53 s. That was the unknown cause of [syn-flood](../bugs/syn-flood.md).

| option | result |
| --- | --- |
| While slots move, and for 10 s after, no slot gets more room than it had on the worker with the most | The flood stayed at 2.7 million flows, and drains took 5 to 8 s. But a worker cannot tell a drain from a growth: an honest service that was growing fast had 72 of 400 flows refused while the autoscaler added instances. |
| The table tells how many workers are wanted | It would be exact. It needs a new field and a record, and was not built. |
| **A worker with fewer slots than the average has that much less room** | It needs no timer, and a growth gives room at once. While one instance replaces another, both count, so a flood can end with two thirds of the new one. It gets no more by a second drain. |

## The ports
Flows that only their server keeps alive [may be a forger's](../bugs/forged-strays.md). They now have a VIP's share, of the ports and of the room, and beyond it their servers get no new UDP.
A flow counts only once its client has been silent for a timeout, so those opened in the last two come on top. The cost falls on a server that really streams to silent clients: it gets a third of a slot's ports, where it got 47%.

## The wait
Packets from outside counted by their target only if their source was rare. So beside a flood from 50 to 500 sources, a tenant with a tenth of the queue was shed first. They now count by their target whatever their sources.
But a tenant that is shed last still waited 150 ms at each crossing: 120 in the switch, and 30 at the worker. A request crosses four times, and took 352 ms at the median on real processes.

No deadline can mend that, since nothing may be shed before 50 ms. Others must pass the flood. A worker takes each slot's packets in the order of their numbers, so they can pass only in the switch, and the worker's queue must be kept short.
The floor is then four times that queue. A tenth of the window is 3 ms, which makes 12 ms, and the measured median is 14.

| attempt | result, in the simulator unless it says otherwise |
| --- | --- |
| Any party with half of a busy link's packets is a flood | It held back honest traffic while the worker was behind for a move: 93 and 110 ms, where 50 are allowed. |
| A flood begins only once the worker says that it is behind | The worker's queue is 25 to 50 ms long by then. Large tiers still wait, even for an overload, so that their calm links pay nothing. |
| Three quarters of 32 packets decide | A party with half of the packets wins that once in 300 counts. One link then held back alone, lost its part of the worker, and shed open flows' packets where SYNs would have done. The vote is now a sequential test. |
| The rate is compared with the latest window | Windows swing between a sixth and two thirds while a worker is behind. An honest VIP at 91% load was held back for 73 ms. It now goes by the mean of 100 ms. |
| A flood's deadline is longer by what it saves at the worker | Other links may keep that queue long all the same. A step to twenty times capacity through 200 switches took 244 ms, against 187. |
| Within its own queue a flood has the deadline of equal senders | A moved packet took 159 ms, where 155 are allowed. It now has that of the heaviest, which also shortens the queue. |
| No queue for a flood of under 1.5 times the link's rate | Tenants waited over 300 ms for as long as it lasted. It now gets one once packets are shed, by a surer vote. |
| 15% of the window, and half of the rest whenever the worker idles | On real processes each idle moment cost 60 ms requests for a quarter of a second. A tenth that doubles costs under 30. |

**A wrong guess** was that the worker idled because the switches lacked cores. With a core each they still stood still for 5 to 15 ms at a time. To sample its senders, a switch walked the whole queue: 250,000 packets that had left the cache, 50 times a second.
That was a quarter of its time. The senders now lie in an array of their own, and the sample reads 4,096 of them.

### On real processes
These are from `tools/promises/run 'flooded-vip:*'` at 53ae5e08, one run each, with no profile and the default settings. The machine was an EPYC of family 26 that ran nothing else but these checks, and up to 1% of its time was stolen.
One worker is flooded for 8 s, and then drained under the same flood. A named tenant makes 200 requests a second, each on a new connection. Links are rings.

| flood | sources | offered, carried (Mpps) | median, longest request (ms) | the same in the drain | drain (s) |
| --- | --- | --- | --- | --- | --- |
| SYNs | 1 | 4.6, 2.1 | 13, 30 | 22, **78** | 1.4 |
| SYNs | 200 | 2.9, 1.3 | 13, 26 | 17, 44 | 7.8 |
| SYNs | 100,000 | 3.0, 1.3 | 13, 26 | 17, **50** | 9.7 |
| UDP | 1 | 8.7, 3.9 | 17, **244** | 44, **145** | 2.2 |
| UDP | 200 | 4.0, 1.7 | 14, **85** | 16, 47 | 7.5 |
| UDP | 100,000 | 3.5, 1.6 | 14, 32 | 21, **57** | 8.2 |
| handshakes | 1 | 5.8, 2.6 | 14, **138** | 42, **101** | 1.7 |
| handshakes | 200 | 2.9, 1.4 | 14, 24 | 32, **108** | 10.6 |
| handshakes | 100,000 | 3.1, 1.5 | 13, 26 | 27, **70** | 9.8 |

All 28,241 requests were answered, all their connections stayed open, and every drain completed. **The 50 ms are missed:** by 202 of 13,954 requests in the floods, and by 932 of 12,565 in the drains. Only one case of nine held in full.
Floods from one source are the worst, because their packets are so cheap for the worker that each switch is offered 2 to 3 million a second.

An earlier build, which had the first option for the room, lost nothing either. Its longest request took 539 ms, again beside UDP from one source. With links by UDP and 200 sources, its longest took 41 to 70 ms.

Stock Linux hosts sent 40,000 SYNs or 120,000 new UDP flows a second at a tier on eight cores, which overloads no worker. Another tenant's longest request took 21 and 7 ms, against 57 and 43 at ad4df48b.

The cost to a calm link is two more comparisons for each batch, or one for each packet on a link by UDP. A small tier also counts packets while over a quarter of a window is in use. None of that has been timed.

### Where a request waits
Each switch logged how long every packet of the tenant lay in its socket and in its queue, how long each release took, and its windows. The builds had no profile.

| cause | how long | what was done |
| --- | --- | --- |
| At each release, every switch copied the flood's whole queue of 100,000 to 700,000 packets, to take out those of a few slots. | 2 to 30 ms, ten times a second | The order of a queue is now an index, and only that is rewritten. Beside floods from one source, 278 of 284 releases took under 5 ms, and the longest 8. |
| Each such stall idled the worker. That doubled the flood's part of the window, and ended the overload, so nothing was shed and the queue grew. | The part reached 30 to 97%, which is up to 29 ms at each crossing. | Only the stalls were shortened. |
| Beside UDP from one source, each switch is offered 3 million packets a second, and its core is 75 to 95% full. After any hitch the socket takes long to empty. | Up to 260 ms at each crossing | Ranking took a sixth of the switch's time, and a run of one sender's packets is now ranked once. Empty datagrams missed the fast path, which took another sixth, and now take it. |
| A flood that grows through 1 to 1.5 times the capacity has no queue until packets are shed. | 200 ms, with requests of up to 155 ms | Nothing. |

The index alone was compared with the old queue in `flooded-vip:udp-1`, four runs each, side by side. One run of each fell on cores that something else was using, and is left out.

| | longest request in the flood (ms) | in the drain |
| --- | --- | --- |
| old queue | 731, 610, 702 | 126, 126, 221 |
| index | 542, 403, 462 | 141, 91, 80 |

The same case had taken 76 ms in the flood in an earlier run of the old queue, so runs differ far more than these two builds do. The other two changes were not timed alone.

Three changes of policy were tried on top, in one run each of `udp-1` and `handshakes-1`. The first shed at most 4,096 packets in a turn. The others added a part that falls four times as fast, or one that never exceeds a quarter.
With the faster fall `handshakes-1` held, at 43 ms. None helped `udp-1`, whose wait is in the socket, and two of the six runs fell on the crowded cores. That is too little to choose by, so none was kept.

**A wrong guess** was that the flood's part of the window was the main cause. It is mostly a result of the switch's stalls.

### What still stands in the way
- A link has one flood. Two at once, or one that is spread over several addresses, are shed first but are waited behind. So is one with under three quarters of the packets.
- With 20 switches or more, the simulator's first requests take 66 to 160 ms.
- [Some requests take over 50 ms](../bugs/flood-delays.md), above all while the flooded slots move.
