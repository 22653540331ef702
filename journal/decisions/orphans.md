# A dead owner's UDP

**The problem.** An heir refused UDP for one idle timeout, on the theory that every old flow had by then either been refused or timed out.
Four cases broke it, and each was shown by a test before it was mended.

| case | what happened |
| --- | --- |
| only the server, or the backend, keeps the flow alive | the client spoke after the wait, and got a new mapping without a word |
| the same, and the heir hands out the old port towards that server | the old stream reached another tenant |
| `timeouts.udp` lowered, or restored from an older backup, and then a death | the heir waited too little |
| `timeouts.udp` lowered, and no death | a flow's next packet gave it the short timeout, and it then expired between packets. So did TCP and echoes |

## Flows that a server keeps alive

The heir sees the server's packets. They give the public port and the remote end, but not the client. The options were only reasoned about:

| option | why not, or why |
| --- | --- |
| let only clients renew a flow, as RFC 4787 allows | It avoids the problem, and breaks every one-way stream with no death at all. **Chosen for DNS, NTP and echoes**, which have no such streams. |
| prolong the slot's wait while any stream lasts | One stream, true or forged, keeps all UDP out of the slot for ever. **Kept as the fallback** when there is no room to remember a stream. |
| bar the stream's remote end | One forger bars a server for everyone. |
| refuse each new flow to that remote end once, and never give it the old port | **Chosen.** The orphan's client is told, and the others lose one packet. |

Refusing once would be a bar for DNS, where each lookup is a new flow. That is the other reason why a resolver's packets renew nothing: with a 5 s
timeout an heir takes DNS 5 s after it starts, whatever anyone sends. The price is that a tunnel which hides on port 53 must send every 5 s,
unless `timeouts.dns_ntp` is raised.

**Packets that wait.** At first these waits ended by the clock, although flows end by the switches' watermark. A reading of the code found that an old
flow's packet which was accepted in time, and then waited out a stall of the heir, opened a new flow in silence. The simulator had not shown it, since it judged
a flow's age when the packet came out. Now both end by the watermark. By reasoning, not by measurement, that costs half a second more of refusals, or up to
8 s if a switch dies or leaves just then.

**What is left.** Someone who keeps more than about 8,000 forged streams alive in a slot, from its quarantine on, keeps new UDP out of that slot
for as long as he does. With bounded memory we saw no way to keep the promise otherwise. And a refusal is one ICMP packet, which may be lost.

## Orphans, deleted

That last limit needed no forgery. One host with 11,000 source ports and 110 packets a second kept all new UDP out of a slot an hour after the death, and no
amount of room mends that while a server alone can keep a flow alive. So the first option of the table now holds for all UDP (8e620e8). It took out the three
kinds of fact, their set and their part of a patch: 54 lines fewer in all. The price is the one in the table: a client that only listens must send every two minutes.

A server may now outlive its flow with no death at all, and its stream must still reach nobody else. So each of its packets renews a hold-down of that port towards it.
These choices were only reasoned about:

| choice | why |
| --- | --- |
| Every ended UDP flow is taken to have a stream, for one timeout | To know better, each reply would have to write to its record. It halves the rate of new UDP flows towards one remote end, to about 250 a second for each public address. DNS and NTP are exempt. |
| A stream has a digest of its own | With the flow's, forged UDP to port 443 would bar TCP to that server too. |
| An heir believes only so many streams, and forgets the rest | Memory must be bounded, and to refuse everyone was the defect. A stream that a flood has crowded out has only [the order of the ports](hold-down.md#eighths-in-opposite-orders) to protect it. |

**The quarantine's end.** The simulator had excused an heir's refusals of UDP for ever, and the runner and the audit for two timeouts. All three now allow one timeout and half
a second (f5a45a3). Seven of the ten tests of seeds then failed, because the quarantine ended by the watermark, which one silent switch holds back. With each packet judged by its own age
(956b370) they pass, and so did 9,000 fresh seeds. On the shipped program DNS was refused for 5.44 s before, and 5.08 s after, in one run each.

## Timeouts that change

A record now has its own timeout, in two bytes, which only rises. So the table must know the longest that any flow may have.

- *A ceiling that is fixed when the tier is founded* would make every backup right, but no live tier could raise its timeout past it.
- *The longest ever* was built first (336128c). It is safe, but an operator who lowers the timeout to shorten the wait after a death would gain nothing, ever.
- *Waiting a fixed time after the change* is wrong, since a flow can live for ever.
- **Chosen** (303323e): while the table allows for more than the configuration, each slot looks for a flow or an orphan with the old timeout, and says in its
  load report when it has none. Once all have, the leader logs that the timeouts fell. At other times this costs nothing.

## How it is checked

This was so while there were orphans. The checker now follows streams instead, and about half of those seeds have one.

In seeds from 5 × 10¹¹ the simulator's UDP flows have a quiet end, a third of its translated flows share one server, and every change of
configuration halves `timeouts.udp`. Its checker renews a dead flow for each packet that would have kept it alive. An orphan is refused in only about
three seeds in a thousand, so three scripts in `races/ports.rs` aim at it, one through two deaths and a move. We first gave every run this traffic,
which changed what the existing scripts did, and took that back.

**Since then** either end keeps a UDP flow alive again: see [listener-remap](../bugs/listener-remap.md) and [crowded-stream](../bugs/crowded-stream.md).
