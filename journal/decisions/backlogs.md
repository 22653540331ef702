# A backlog must not leave in one burst

## The problem

The audit's first run across machines lost 10,181 packets and reordered 31. Each time, a switch had been frozen or cut off
for seconds. When it came back, the workers went through its backlog as fast as they could, which is a hundred times as
fast as it had come, and their hosts' device queues overflowed. In one such burst a slot moved, and the destination's
packets passed the source's somewhere on the way. No test on one machine could show it: loopback has no queue.

All that happens after the worker's socket, where nobody acknowledges anything. But we cause it.

## What we did

1. **A sender waits for its own device.** Before each batch it asks the kernel how much of the socket's is still queued
   (`SIOCOUTQ`), and waits while that is over 128 KiB. Before a hand-over it waits for all of it. Until now a 32 MiB send
   buffer let a socket overflow any queue in silence. Egress has [since been given a queue for each path](plain-vxlan.md) instead.
2. **A switch spreads a backlog out**, at twelve times the speed at which it came, and within 400 ms. It knows of one in
   two ways: it ran 50 ms later than it had asked to, or a worker answers again after a silence. One that has been silent for
   half a second is sent only probes, so that no more collects in its socket. Traffic that follows no stall is never held back.
3. **No hand-over during a long one.** Its bundles say so, and the worker holds no slot until 100 ms after the last.

## Measured

On one machine, with loopback shaped to 1 Gbit/s and a queue of 1.5 MB, 30,000 packets a second, and a switch frozen for a second:

| | lost, in three runs | dropped by the queue |
| --- | --- | --- |
| before | 615, 697, 3,097 | 1,917 to 3,131 |
| with 1 and 2 | none | none |

Shaping loopback reorders packets by itself, since whichever core empties the queue delivers them, and at first that
showed in both. Steering its receive queue to one core (`rps_cpus`) ended it.

Across five virtual machines, the audit for 200 s, with the same 13 faults: switches frozen for 3 to 7 s, hosts cut off
for 5 to 7. Their network is a tunnel device, which drops without ever showing a queue, so 1 does nothing there. There were two
sets of machines, and set A had one slow host.

| | set A | set B |
| --- | --- | --- |
| before | 1,489 lost | |
| spread at four times, within 150 ms | | none lost, 22 reordered |
| and no hand-over meanwhile | 3,058 lost | pass |
| twelve times, within 400 ms | pass | pass |

## Options that we only reasoned about

- *A small send buffer*, so that the kernel makes the sender wait. Datagrams for a dead host stay in that buffer for seconds
  while ARP fails, and would stop all the others. The wait above gives up on a queue that has not shrunk for 5 ms.
- *A limit on each worker's rate.* It needs a figure from the operator, and packets from healthy switches would wait behind
  the backlog in the worker's socket.
- *Letting each fresh packet pay for a few old ones.* It needs no clock, but the switch cannot tell which of the packets in its
  socket are fresh, and a backlog whose senders have given up would never leave.
- *An echo from the next hop before each release.* VXLAN has none, and a ping may take another path than the packets.

## Wrong guesses, and what is left

We first took 150 ms, to leave room in the half second in which a mended fault must be over. It was too fast for the slow host.
The room was needed only because a worker whose lease had lapsed waited for its next round to ask again. It now asks a switch as soon as that probes it.

At first a worker got only probes after 66 ms of silence. But until it answers, one that is frozen looks like one that is far away:
`slow-switches`, with a round trip of 160 ms, then held packets up for 96 ms more, against 12 ms before. The price of half a second
is that a frozen worker finds [that much in its socket](#a-worker-that-wakes). The runs above were made with 66 ms.

A backlog of more than 4.8 s leaves faster than twelve times, and a network that cannot carry twelve times one switch's traffic
may still drop. A network that stalls one host's packets for longer than a round trip and `egress_guard` may still reorder a moved flow.
[Markers](next-hops.md) have since mended that.

## A worker that wakes

A worker that was frozen sent its socket's half second on as fast as it could. We froze one of two for a second and captured what
it sent, twice at each rate, on a busy machine. *Queued* is the most that would have stood before a link twelve times as fast as
the traffic, which is what we ask of the network. The queue that lost packets above held 1.5 MB.

| the worker's traffic | fastest 5 ms, before | after | queued, before | after |
| --- | --- | --- | --- | --- |
| 1.1 MB/s | 77 and 80 times as fast | 19 and 18 | 0.49 and 0.52 MB | 0.09 and 0.09 |
| 5.5 MB/s | 34 and 37 | 27 and 27 | 2.2 and 2.2 | 0.56 and 1.0 |
| 17.5 MB/s, in edge bundles | 47 and 52 | 31 and 27 | 7.5 and 7.9 | 4.6 and 4.4 |

A cut needed nothing: its packets are lost, and the switch spreads out their resends (15 times as fast at 5.5 MB/s, though 29 and
34 in two runs without real-time priority). So a freeze now looks like a cut. The switch flags each bundle that it sends over 66
ms into a silence. A worker that has itself just stalled acknowledges the marks of those, and leaves their packets to the switch.
That costs one comparison for each datagram. The other options were only reasoned about.

- *The flag alone* would drop the packets of a worker that is only far away.
- *The stall alone* cannot tell where the stale bundles end, and a worker that stalled again and again would process nothing.
- *A pace of the worker's own* would be a second mechanism, with no knowledge of the backlog's size.

The first 66 ms still leave at once. And resends gather in the socket while the worker reads through the stale bundles, which took
15 ms at the highest rate, so the gain is least there. We did not measure this across machines.

**Nor may a slot move to it.** Trying this showed an older defect: the fault matrix's freezes failed in 3 runs of 10, and in 1 of
6 on the code before. A move to the frozen worker was tried again as it woke, and the healthy slot's packets then waited behind
the backlog. A destination now refuses a hand-over for as long as a source puts one off, and a long stall of its own begins that
time too. With such a move, the longest delay was 52 to 59 ms in three runs before, and 14 to 20 ms in nine after. The rescale
took 0.15 s longer.

Twenty fault scenarios were then run four at a time, at ordinary priority, on a machine with twice as much work as cores. Six
failed on a delay of 56 to 204 ms, with the runner itself up to 125 ms late. With real-time priority the same six seeds passed,
within 21 ms.

## The worker's own pace, after all

The switch's pace goes by the silence that it has seen, so [a switch that had been idle paced nothing](../bugs/backlog-burst.md). The option that we had dismissed above turned out to be the simple one.
A worker does know its backlog's size: it reads its socket into a queue, and can see how much its rings hold. It now spreads that with the same code as a switch, and nothing is sent twice.
The cap of 400 ms [no longer speeds up a long backlog](../bugs/long-backlog.md) either. Both were tried only in the simulator.
