# Ten times Harborline

This is arithmetic. Nothing in it has been run at this size.

## The problem

Ten times Harborline is 250 Mpps and 120 million connections. Every switch has a link to every worker, so links grow with the square of the tier while packets grow only in proportion.
A link that carries *r* packets a second, and sends once in each gap *g* if it has anything, sends (1 − e^(−*rg*)) / *g* datagrams a second.

A datagram [costs](udp-between-hosts.md#the-roofline) 4.2 µs in the two kernels with warm caches. The table takes 6 µs with Ferry's own work, a gap of 8 ms, and an acknowledgement for each link every 64 ms.
An instance has four workers, since one worker saturates at about 300 kpps of plain VXLAN. Leases and path probes are left out.

| tier | links | pps a link | packets a datagram | datagrams a second | cores for them |
| --- | --- | --- | --- | --- | --- |
| Harborline: 200 switches, 256 workers, 25 Mpps | 51,200 | 490 | 4.0 | 7.1 M | 42 |
| the same with a link for each instance | 12,800 | 1,950 | 16 | 1.8 M | 11 |
| one tier: 2,000 switches, 2,560 workers | 5,120,000 | 49 | 1.2 | 283 M | 1,700 |
| the same with a link for each instance | 1,280,000 | 195 | 2.0 | 146 M | 880 |
| ten cells of Harborline's size | 512,000 | 490 | 4.0 | 71 M | 420 |
| ten cells, with a link for each instance | 128,000 | 1,950 | 16 | 18 M | 110 |

The packets themselves need about 1,500 cores in every one of the last four rows, at 6 µs each for mixed sizes in switch and instance together. So one large tier would spend more on datagrams than on packets.

## How it would be built

**As ten cells.** A cell is an ordinary tier, with its own log. The routers divide the tenants, the public addresses and the VIPs among the cells, so that both directions of a flow reach the same one.
That needs no new code, and a fault in one cell's log or configuration costs a tenth. The price is that flows cannot move between cells: each needs its own headroom, and no tenant or VIP can outgrow one.

**With few, fast switches.** A link's rate is the tier's rate over switches times workers. Keep it above 1,000 packets a second. A cell of 50 switches at 500 kpps gets as full datagrams as a link for each instance would give it.

## A link for each instance

By the table this saves 31 of Harborline's 42 cores above, less about 3 because each worker still acknowledges by itself. `harborline-udp` cannot show it, since its instances have one worker each. Four ways were thought through, and the last is built.

- *One socket for the instance, with the kernel steering each segment of a GSO run to its worker.* A run that arrives whole, as on a virtual device or after GRO, is steered once, by its first segment.
- *One link in the protocol.* Marks, windows and leases would become the instance's, and a slow worker would hold up the others' packets. Workers share nothing today, and the rules for successors go by worker.
- *One socket that all workers read under a lock.* It needs a further port, wakes every worker for every datagram, and stops them all when the holder of the lock loses its core.
- *One datagram for the instance, below the protocol.* The switch's driver puts the sealed datagrams for one instance end to end, and sends them to one worker, chosen by the switch's id.
  That worker's driver passes the others on through a queue in memory. Each part keeps its own seal, marks and window.

Three things had to be right. Every marked datagram of a link takes the same way, probes too, or the worker would see gaps whenever the relay is slow.
A link bypasses a relay that may be stuck only after 200 ms of silence: any sooner, a full host would fall back to four times the datagrams.
And at an MTU of 1,500 the whole is cut into equal pieces. A retransmit goes directly, since path MTU discovery takes its arrival as proof of its size.

The price is that one thread which stands still can delay a share of its siblings' packets by those 200 ms, and that a relayed packet may wait for one more tick.
The simulator does not model relays. To it they are a network that delays, loses and reorders.

### What it gains

200 switches and 16 instances of four workers carried 5 Mpps for 3 s, on an EPYC of family 26. The runs took turns, and all six passed with every packet checked.

| | datagrams from the switches, millions | ns a packet in switches | in instances | longest delay, ms |
| --- | --- | --- | --- | --- |
| without relays | 4.26, 3.97, 4.50 | 2,733, 2,758, 2,672 | 1,950, 1,944, 1,922 | 47, 107, 89 |
| with them | 1.78, 1.78, 1.71 | 2,427, 2,465, 2,417 | 1,987, 2,049, 2,009 | 45, 63, 42 |

So 59% of the datagrams go, but only 5% of the cost. That is far less than the arithmetic above promises. Each link still has its seal and its state, and polling threads spend the freed time on more turns.

A seventh run, with relays, ended after 55 s with no report. Other work had some of the cores, and the links to eleven workers stalled. That was not traced.
`tools/wire-rig` gave no valid figure. On four shared cores it carried half to nine tenths of the offered rate, and in two pairs of runs the switch was no cheaper with relays.
