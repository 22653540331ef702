# Idle time counts only on evidence that nothing was lost

## The problem
A flow ends when it has been idle for its timeout. If the tier lost its packets it only seems idle, and its next packet gets another port with no error. Three fixes had each added a case to a list of losses
([full-socket](../bugs/full-socket.md), [lost-at-dead-switch](../bugs/lost-at-dead-switch.md), [forgotten-too-soon](../bugs/forgotten-too-soon.md)). Independent tests then found [five more](../bugs/outage-remap.md), and [a plain SIGTERM](../bugs/stopped-switch-routed.md).

## The rule
With each lease a switch says since when it has run, when it last dropped a packet for that worker, since when it has been ready and, if it is leaving, when the router must have left it.
Time that those words do not cover is a loss (`protocol/src/age/continuity.rs`). A slot applies each flow's own timeout to the list of losses (`flows/src/losses.rs`). [The design page](../../docs/design/nat.md#lost-packets) has the rest.

## Options
Only the last was built. The others were ruled out by the cases given here.

| option | why not |
| --- | --- |
| Stop the slot's clock during a loss. | A client asks every 8 s, and one query falls into a loss of 2 s. Its flow has then been idle for 14 s of good time, and ends. The timeout must begin afresh. |
| Give a timed-out flow its own port and backend again. | That needs a record of each ended flow, and its port kept free, which is to keep the flow. A port that is drawn from a hash may be taken by then. It does nothing for streams or for a successor. |
| Hold the one watermark after any loss. | DNS would wait for UDP's two minutes, as in [returned-switch-holds-dns](../bugs/returned-switch-holds-dns.md). A late watermark also keeps closed connections and handshakes, and reserves a quarter of the ports, so one shed packet would change how a busy tier behaves. |
| Count every delay as a loss, and add nothing to the lease. | A freeze that drops nothing would prolong quarantines, and shedding would go unseen. A tier in format 9 works like this. |
| Treat every stop of a switch as a loss. | A rolling restart would stop expiry throughout. So a switch serves for the hold time, and says so. |
| Never let a kept flow give way. | A flood would stop expiry, and then all new flows, for as long as it lasted. |
| Always let it give way. | A switch that is back after 12 s would cost live DNS flows their ports if those are short, which it did not before. |
| Wait out a loss that lasted a whole timeout, and give way after any other. | Chosen. It leaves [endless-loss](../bugs/endless-loss.md). |

## Wrong guesses
- A forgotten switch was first a long loss, as a listed one is. Five races then had 35 to 55 new flows refused where none was before. Only a quarantine needs that wait, since it has nobody to tell. So flows give way, and the bound on a quarantine includes the router's hold time.
- In format 9 a silence was first measured between the times of a worker's requests. A switch that wakes answers all the requests in its socket, so there was no gap. It is measured to the answer.
- A switch that withdrew its request to join had never been heard, and so counted as a loss for 33 s. The table's change now says whether a switch left in good order.
- A cut that drops nothing was first no loss. But a switch whose host [was unplugged](../bugs/unplugged-switch.md) looks just the same. The switch could vouch that it heard other workers meanwhile, but those may be on its own host or rack.
- Any packet was first taken for proof that the router was back. [It is not](../bugs/slow-take-up.md), and a packet of a flow would speak for only one router of several.
- A flow that gave way first had its stream guarded from the last loss, which [counted the losses twice](../bugs/losses-use-up-ports.md). To hold every guard for two timeouts after a loss would have been simpler than today's rule, but one switch's death would then have halved the ports towards a busy server, where it now takes a third.

## Whether the router has a route
Three remaps were left in which a switch counted as a route with no evidence: [a brief loss of its link](../bugs/brief-unplugging.md), [a host with all the nodes](../bugs/unplugged-with-its-switches.md), and [a restore](../bugs/restored-slow-router.md).
The switch now begins the router's hold time afresh at each interruption (`protocol/src/switch/renewals/drops.rs`). Only the last option was built.

| option | why not |
| --- | --- |
| A worker waits for the router after any gap in a switch's answers. | Each stall or cut of a worker would prolong its quarantines by 33 s. And a worker on the switch's host sees no gap. |
| Count the time in which no next hop answers. | Next hops need not answer pings. |
| Watch every device of the host. | Containers' devices come and go all day. |
| Take a switch for no route while any of its links is down. | A spare card, or one uplink of two, may be down on every host for days. A quarantine would then not end in a quiet tier. |
| Watch the cards and the devices with the switch's addresses, and take packets from the edge as proof of another link. Count a silence of the edge and of all other hosts too. | Chosen. |

A packet does not show that every router has a route, so it cannot end the wait. It does show that not all packets are being lost, so it makes the wait [a short loss](../bugs/stall-keeps-lookups.md).

## The simulator
Its checker counted only accepted packets towards a flow's life, so it could not see any of this. It now counts every packet that a host sent through a router which kept to its hold time.
Add 125,000,000,000,000 to a seed for outages of the network, dead and frozen switches, full stores, SIGTERM and an early `ferry forget`, behind a router that follows `/readyz`. A quarter of those seeds have the default timeouts.
