# One packet that the fabric cannot carry

**The problem.** The fabric adds up to 118 bytes to a packet, and VXLAN only 50. So at `mtu = 1500` every packet of over 1,400 bytes was
IP-fragmented between nodes: 2,999 datagrams for one download of 4 MiB. On a network that drops fragments, one such packet blocked its
slot, since a switch never drops what it has numbered. The slot's later packets filled the link's store and were resent at 650,000 a
second, until none of the worker's other flows got through. `ferry status` said `serving`. A path narrower than `mtu` did the same.

## Where to split

Only the last was built, and it was measured against IP fragmentation.

- *Refuse the packet before it is numbered*, with "fragmentation needed". Tenants would lose 50 more bytes of MTU, and it does nothing for
  what is already stored when a path narrows.
- *Number each piece as a packet.* A lost piece would then be resent alone. But half a packet would be a part of a slot's state, and would
  have to move with it, and a stored piece could not be cut again without renumbering all behind it.
- *Repack stored bundles, and split only single packets.* That is two mechanisms, and forwarded packets would need their own.
- *Split any payload as it leaves, below everything else.* The store, the marks and the acknowledgements do not know of it. A path that
  narrows under stored bundles, a forwarded packet and any kind of datagram that is added later are all the same case.

Its price is that one lost piece loses the whole payload. That is why new bundles are still filled only to the path's MTU. By arithmetic, a
packet of 9,000 bytes on a path of 576 that loses a fifth of its datagrams would take about 3 s, and would be shown as a stall.

Pieces are equal, and not as large as possible with a small rest. Then a stream of full-size packets is one run for the kernel's
segmentation offload, and no two pieces can overlap, so there is no overlap to defend against.

CPU for each packet offered, in switch and instance, on loopback with bundled edges. Three alternating runs of each, on four cores of a busy machine:

| traffic | before (dc7929e^) | after (dc7929e) |
| --- | --- | --- |
| 1,450 bytes at 100,000 a second, `mtu = 1500` | 9.2–9.4 + 6.3–6.8 µs, and only 63,000–78,000 carried | 6.1–6.5 + 4.8–5.3 µs, all carried |
| 100 bytes at 1.5 million, `mtu = 8900` | 321–348 + 331–354 ns | 291–364 + 302–372 ns |
| 100 bytes at 400,000, `mtu = 8900` on a device of 1,500 | 1.18–1.28 + 1.15–1.20 µs | 1.17–1.28 + 1.18–1.23 µs |

## Finding the MTU

RFC 8899 waits out a timer for each probe, and suggests more than 15 s. Ferry has no estimate of a round trip, and a worker may be frozen.
So each round also sends a probe that fits any path, and ends 2 ms after its first answer. Silence teaches nothing, and a small answer with no
large one counts as a loss. It is the rule that resending already had.

- *Start at the base MTU*, as the RFC does, or *at the configured one*. We start at the configured one, so a sound tier behaves as it did.
  The first round is sent when a worker joins, which is before it has traffic.
- *Bisect*, or *try several steps above the size in use at once*. A bisection that loses three probes to chance is wrong for good, and needs
  a bound and a count for each candidate. Steps of 1, 8, 64, 512 and 4,096 need no upper bound, and the configured size is in every round. A
  path is called narrow only after 16 rounds that found nothing wider. With 40% of round trips lost, none of 10,000 searches was wrong.
- *Probe every path both ways*, or *keep to 576 bytes towards switches*. Only acknowledgements could be larger, and 22 fit in that. So half
  of the paths need no probes. A path that is narrow only towards a switch is therefore harmless, and is not reported.

In the simulator, a path that turns into a black hole under traffic delays no packet by 50 ms, at 576, 1,280, 1,500 or 8,000 bytes. The audit
ran for 150 s with `--narrow`, through 38 faults, and passed with nothing excused for it. Its nodes reported a path 520 times, and each said 1,500.

## Relatives

**The storm** had a cause of its own. Whatever blocks a slot, all that waits behind it is unacknowledged, and was resent every 64 ms. Raising
that limit for every bundle would have slowed the recovery from plain loss. So only those behind a bundle that stays the oldest back off, and
they are all due at once when it is processed. With 1,000 large packets behind a cut between two workers, 3 s had 59,509 resends, and now have under 5,000.

**TCP.** Linux finds a black hole only with `tcp_mtu_probing`, and then after about 3 s, by when we have closed the connection. Small segments
on every connection would have been one line. But a hand-over of 90 KB would then need more round trips than the initial window allows, inside the pause
(reasoned about, not measured). So only connections to coordinators have them. One between workers follows its path, and keeps its smaller segments until it is next dialled.

**The socket.** Egress leaves from the fabric's socket, and a route has no MTU, so the kernel must go on fragmenting that. IPv4 has no
way to forbid fragments for one datagram. A second socket would have changed the source port by which next hops know a worker. So the option
is switched when a turn sends the other kind: two system calls in a worker's turn that has acknowledgements, and none in a switch.

**A wrong guess.** We took the fuzzer's seeds to follow the formats by themselves. They are the first datagrams of a recording, and a
recording now begins with probes. Those are taken apart.

## Room for reassembly

It was first bounded at 128 payloads. In seed 1007002970 a path shuffled the pieces of a backlog of some 1,200 packets, each resend got about one through in order, and
the switch had sent 280 MB without emptying its store. The bound is now the same 8 MiB at worst, but counted in bytes.
