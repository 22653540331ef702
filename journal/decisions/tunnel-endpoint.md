# A proper tunnel endpoint

## The problem
At 8a53ebb8 the edge treated VXLAN as a UDP payload. Between two Linux hosts and a router, with the kernel's VXLAN and NAT as the reference:

| case | 8a53ebb8 | now | kernel |
| --- | --- | --- | --- |
| TCP at an MTU of 1,500, and the next hop discards fragments | 0 Mbit/s | 893 Mbit/s | 1,005 Mbit/s |
| large and small UDP over two ECMP links, out of order | 351 of 1,280 | 0 | not run |
| congestion marks that survive | 0 of 100 | 100 | 100 |
| round trip of TCP over a marking link | 220 ms | 5 ms | 1 to 6 ms |
| pings from a host that learns addresses | 0 of 50 | 50 | not run |

The new figures are single runs of a development build on a busy machine. `tools/tunnel-cases` keeps the cases. The cost for each packet was not measured.

## Where the MTU comes from
| option | for | against |
| --- | --- | --- |
| A key on each route | Simple. | No default is right for both 1,500 and jumbo frames. |
| The kernel's path MTU | Exact at once for the host's own link, and after one lost packet for a router's. | Blind where ICMP is filtered. |
| Leave "don't fragment" off, as the kernel's VXLAN does | Loses nothing at a narrow router. | The router fragments, which is what reordered flows. |
| Probes alone | Needs no ICMP. | Seconds for every next hop, and nothing for one that answers no echo. |

The kernel's figure is the upper bound, probes find what it cannot see, and the key is for what neither can. A probe is the regular echo made larger, because a next hop may
ration echoes and extra ones could make it seem dead. Padding after the IP packet would have kept the answer small, but our own test hosts echo such padding back, so others may too.

## How the error quotes the packet
The route is known only after translation, and the error must quote the packet from before. Sending the error back through the flow would restore the addresses but not the TTL.
So a packet that is larger than the least MTU of any route leaves the fast path, and its start is copied first. The fast path pays two comparisons. A tier with one narrow route sends
all its large packets the slow way, and their copies cost more than that does.

## Fragments had to come too
With the MTU alone, 0 of 20 large pings passed a narrow router where 19 had before: a sender that is told the MTU sends fragments, and those were dropped. Half of the ECMP case's
datagrams went the same way. So switches reassemble. The first packet still draws the error, where the kernel has the router fragment it.

## Offload
A UDP socket gets a veth's large TCP packet with no word of its segment size. Cutting it to the route's MTU fails if the path is narrower further on: the sender lowers its own size,
and we go on cutting to ours. So segments are 1,280 bytes and may be fragmented. For UDP the kernel does give the size, as if the outer datagram were a coalesced run, which it is not.

## ARP
The tier has no address inside a tunnel, and the usual gateway lies inside the tenant's own prefix, so the routes cannot tell it from a neighbour. Answering only for the first address
would fail those who use the last. Answering only a repeated request would cost every host a second. So a switch answers for all, and `edge.gateways` narrows that.

## Spreading slots
`slot % paths` agreed with the way slots are dealt to workers, so four instances used one port each. A plain hash gives next hops unequal shares. Slots are now dealt to next hops in
rounds that start at a hashed position, which is exactly even. The multiplier is the first that a search found for which every worker with 16 slots uses all four paths in tiers of up to
512 slots, and for which the first two rounds keep their old order, which small scripted tests rely on. Each worker now sends to every next hop, so with many of them its runs and bundles are shorter.

## Wrong guesses
- Probes were first made only as large as the packets in use. Three pings were then lost at a narrow router, where one need be, and every packet paid to note its size. Full-size probes replaced that.
- Probes first lowered the MTU to a size that nothing had confirmed. A firewall that drops large echoes would have held every route at 1,280.
- The outer header was to stay unmarked on the way out, to keep barrier pings and data in one queue. ECT(0) does that too, and matches the kernel. Only ECT(1) is queued apart.

## Review
- **The multiplier.** The first one was 0x85EBCA6B, and it was replaced after five tests had failed with it. A review put it back. Four failed again: three tests of the lab's checker against its stand-in tier, which run none of the
  shipped code, and a race that says that even slots use the first next hop. The fifth was a race of the old shedding, which failed with one seed in twelve before there was any hash. To change the multiplier did not mend that one. With the window that has since replaced that shedding, it passes with all six multipliers tried.
  The present multiplier is better for its stated reason: four of five others that were tried, the first among them, leave a worker of a small tier with a path unused.
- **ARP** was answered for a neighbour on a bridge even where the routes showed it to be a host. It no longer is.
- **Martians** included tenants in 240/4 or 169.254/16, which private networks do use and which used to work. A route inside such a range now admits them.
- **The exceptions to `speaks_for` stand.** A side with no routes has nobody to harm, and 127.0.0.1 gains only loopback's hosts. The third is an open bug. To allow it only on a side with one gateway was turned down, since adding a second tenant would then silence the first.
- Reassembly got a fuzz target of its own.
