# A worker's slots share four next hops

**The planner keeps together the slots that leave by the same four next hops of the widest route.** With four next hops or fewer it changes nothing.

## The problem

Each slot uses one next hop of a route, chosen by a hash. So every worker used all of them, and sent each a datagram in every turn.
`harborline` has 14 next hops, and a profile put about 85 ns of an instance's 420 a packet on the kernel's sending of those datagrams.
A move also waits for a ping from each next hop that it has used.

## Options

| option | outcome |
| --- | --- |
| Choose the next hop by the slot's remainder, as 8a53ebb8 did | With some sizes of tier it gives each worker one next hop, by chance. An instance with two gateways then uses one, which is why it was replaced. |
| One next hop for each worker, on bundled routes only, as the prototype did | Not built. It serves only the lab, and has the same flaw. |
| **Groups of four, on any route** | Chosen. Four is the number of paths that a worker already aims at with its source ports. |

The first deal and a failover hand out slots group by group, and a plan pours them in that order. The pass that evens out load trades
single slots without regard to groups, so a worker collects a few more next hops over many scales. Tenants' own routes are not considered.

## Figures

It was not timed by itself, since the tick came in the same build. Together they took a shortened `harborline` from 8.1 to 8.4 million egress datagrams
at 20 Mpps to 2.7 to 3.0 million at 25 Mpps. For the prototype's version the gain by itself was 22 ns a packet, which is within the noise of one run.

## Review

A review found no effect on safety: `gather` only permutes slots among shares of unchanged sizes, and a slot's next hop does not depend on its worker.
The price is in the spread of load. A worker whose slots fall in a short last group had fewer than four paths: with five, nine or thirteen next hops it had one, from one source port.
The remainder is now shared out among the other groups, so 14 next hops make groups of five, five and four. That was not timed.
