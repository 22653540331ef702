# Flows that outlive their reason

## The problem
Cases rebuilt from other operators' bug reports, with Linux at both ends, failed at 8a53ebb8. Retransmitted SYNs reached a retired backend's address, and 6 to 13 of 20 clients were served by
whatever had it next. No client of a dead backend heard anything. A deleted tenant's stream reached the next tenant. 50 of 50 flows stayed for two hours after a reset crossed an ACK. Two VIPs with one
backend refused about 400 of 4,000 connections, and reusing a source port took a second.

## Retiring must both keep and end connections
The runbook promises that `retire-backend` leaves connections alone, and operators also type it for a backend that has died.

| option | why not, or why |
| --- | --- |
| `retire-backend` ends all flows | It breaks every rolling restart. |
| Only a new command ends them | Old scripts and habits still leave clients hanging. It is there too, as `remove-backend`. |
| Health checks of retired backends | The coordinators often have no route to the backends, and a draining server closes its listener on purpose. |
| **Judge each flow by its backend's answers** | Chosen. A repeated retransmission cuts the deadline to 7 s, and any answer restores it, so it takes no field and no timer. |

We first took 4 s. Linux retransmits at about 0.2, 0.6, 1.4, 3 and 6.2 s, so an outage of three seconds would then have ended the connection. With 7 s the next retransmission comes after 12 s, which is why the tier sends the reset itself.

Ordinary UDP cannot be judged so, since a one-way service is silent when it is well. DNS can: a flow with no open query has nothing to lose. To send the query again from the backend's ICMP error was turned down, since Linux sends only six of those in a burst.

## Removals
| option | why not, or why |
| --- | --- |
| Each packet checks the configuration | It costs every packet, misses idle flows, and misses a range that is back a moment later. |
| Each worker compares one configuration with the next | A worker can skip versions, and a slot can move from a worker that is behind to one that is done. |
| A version in every record | Four bytes a flow. |
| End a slot's flows all at once, before its next packet | Every slot gets a packet at once, so a worker would stall for its whole table. |
| **A version in every slot, and a sweep** | Chosen. It costs the fast path one comparison. |

A kill could have been a removal in the log too. It walks the slots instead, as `ferry flow` already did, because that gives a count and a list.

A route whose next hops change keeps its flows. A new gateway for the same tenant looks exactly like a new tenant. The review below changed this.

## The three small faults
- **Crossed resets.** The record had no bit left to say who had sent the reset, so that is a phase. To close at once would be right too, but a test holds that one exact guess does not let a forged handshake in.
- **Two VIPs.** The second flow needs a port that hashes to the same slot. To steer by fewer bits of the port would make that free, and would change the documented hash. The search costs a hash for each slot. Its first version tried
  consecutive ports, and was refused among the 2,000 that the client itself was using. The two bytes for the port came from the windows, of which only the high byte is kept, so a record still has 59 bytes. A window is now taken to be up to 255 scaled units wider.
- **Reused ports.** To pass the server's old ACK on would show a tenant another's numbers. The tier makes an ACK of its own, which has the same effect on Linux.

| case | 8a53ebb8 | now |
| --- | --- | --- |
| clients served by a removed address | 6 to 13 of 20 | 0 |
| clients of a dead backend reset within 10 s | 0 of 9 | 13 of 13 |
| flows left after a crossed reset | 50 of 50 | 0 |
| refused at two VIPs | 352 to 402 of 4,000 | 0 |
| slowest connect against TIME_WAIT | over 1 s | 23 ms |
| reconnect from the same port | 1.0 s | 12 to 16 ms |

## The cost of a packet
Callgrind counted the instructions of the fast path in the `cost` example, over 64,000 packets of 20,000 flows, with the loop that prefetches.

| instructions a packet | segments in order | every segment a retransmission |
| --- | --- | --- |
| 8a53ebb8 | 510 | 507 |
| with a renumbered port chosen on the fast path | 538 | 621 |
| with renumbered flows left to the slow path | 510 | 572 |

A segment that is the next from its end now skips one window check, which pays for the new comparisons. One that is out of order and goes to a VIP looks its backend up. The example as it stands repeats one segment,
so it measures the second column; the first is the same with no payload.

## What the simulator found
A retransmitted SYN that was sent to another backend was refused in a full table, though it needed no more room: 3 seeds in 2,000. And a segment that was overtaken on its way through another switch looked like a retransmission, so a connection
whose backend did not acknowledge it was reset: 5 seeds in 9,000. We first blamed ordinary timeouts. Now only the second copy starts the wait.

## Review
A review found three ways in which a range's flows still reached its next holder, and mended them.

- **A range given away in one change kept its flows.** The argument above, that a new gateway looks like a new tenant, cuts the other way, since a right answer counts for more than open flows. A route with wholly other next hops
  and another MAC now ends them. `speaks_for` already told the two cases apart: a gateway that is replaced without loss must be listed there anyway. To end flows at any change of next hops was turned down, because a host that only
  changes its address keeps its MAC. To end them when a narrower route is added was too, because every new tenant under a wide route would then need `--force`.
- **While such a change waited for the switches, the new holder could already send, and the answers went to the old one.** With a dead switch that lasted 33 s. A removed tenant's route now goes in the first step.
  Backends' routes stay, since the VIPs' new backends wait too and new connections would have nowhere to go.
- **A removal that waited could be taken back by the next change**, and then ended nothing. That change is now refused.

The cap on a slot stands, and what it leaves on a slow host is [filed](../bugs/slow-copy.md). Nothing told an operator that a running tier was nearing it, and the warning about the configuration came with every command. `ferry status` now warns at three quarters, and the other warning comes once.
A random test of one slot now mixes removals, kills, sweeps and moves. The simulator's seeded runs still have neither removals nor kills, because its checker would take each for a broken flow.
