# Counting by tenant and VIP, and tracing a packet

## The problem
An operator could not bill a tenant, find a heavy one, or say why one connection had failed. Discards were counted by reason for the whole tier, and `ferry flow` said only that there was no such flow.

## Where the bytes are counted
| option | why or why not |
| --- | --- |
| In each flow's record | It would move with the flow, but takes 16 bytes of the 200 that a flow may have, and every record would have to be read to add them up. |
| In each slot, moving with it | Slots times tenants is up to 268 million counters. |
| **In each worker, by tenant and VIP** | One lookup in a small hash table for each packet. A move carries nothing, since a worker reports what it counted whether or not it still has the slot. |

The key is the flow's inside network and, chosen without a branch, its VIP. So a packet of a tenant's VIP takes one lookup, and is put in both accounts when the worker reports.

## When a packet is counted
| option | why or why not |
| --- | --- |
| When it is translated, taking the count back wherever it is then dropped | It was so at first, and [most such places were forgotten](../bugs/billed-unsent.md). A socket's queue keeps a packet for seconds, so a count that had been reported would have had to fall. |
| When the kernel takes it, by reading the datagram again | An outbound packet no longer shows its tenant, and it would take a second lookup of its flow. |
| **When the kernel takes it, by a note of 16 bytes that goes with it** | The same one lookup, later. A bundle has a list of notes beside it. |

Its cost was measured with `scenarios/throughput.toml`, cut down to one switch, 100,000 flows and 0.5 Mpps on four cores of a busy machine, in the optimized debug build. In three alternate runs of each, an instance took 608, 648 and 652 ns a packet before, and 660, 660 and 648 after.
The medians differ by 2%, which is within the noise. That rules out a large cost only: at this rate most of a packet's time goes on waking up.

## How the totals last
| option | why or why not |
| --- | --- |
| Workers report their lifetime totals, and the leader adds them up | It needs no log. But the totals fall when a worker goes, and again after each election, and Prometheus takes a fall for a restart and counts everything twice. |
| The same, logging a worker's total when it goes | A worker that dies with the leader takes hours of billing with it. |
| **Numbered batches, repeated until the log has them** | Up to two records a second. Only what the log has is shown, so a total never falls. |

Tenants' refused flows were already counted in that way, and that mechanism became this one. Switches use it too, for what they drop.
A worker that exits sends its last batch just before it says that it is done, on the same connection, and the leader logs both in one write. Making it wait for the answer would have slowed every exit.
A node that crashes loses what it has not reported. To keep that would take a write for each packet.

## How a trace stays true
A second description of the rules would soon disagree with the first. So a real switch runs its own checks on a made-up packet, and the slot's real owner runs its own code on a copy of the slot and of its context.
The copy of the context borrows the routes, of which there may be 100,000. The copy includes the generator of ports, so the trace gives the very port that the worker's next new flow would get.

A trace cannot show what depends on one packet's bytes or timing, such as a wrong checksum, a sequence number, or shedding. The sample of recent discards, which it prints too, has those.
Each node sends four samples a second for each account and reason, and the leader keeps the last eight of each, so a flood pushes out nobody else's.
