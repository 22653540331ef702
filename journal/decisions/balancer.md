# The balancer: steering answers, health checks, and the lifetime of queries

The options here were weighed by reasoning and arithmetic. Only the chosen ones were built.

## Telling a backend's answer from its own connection

Backends could not call out, and no port could be forwarded to a tenant, because a packet's side alone decided whether it was an answer.

| option | verdict |
| --- | --- |
| Keep steering all of a backend's packets by their destination, and open its NAT flows in that slot. | No change at the switches. But all connections to one server would share one slot's 1,500 to 3,000 ports, which with a hold-down of two minutes is 12 to 25 a second. It does nothing for port forwards. |
| List every backend's port at the switches. | Exact. But each new backend would wait for every switch, which is 33 s beside a dead one, and the released runbook says that it does not. |
| List port numbers, without hosts. | A bitmap of 8 KiB. One container with a dynamic port would break that source port on every host. |
| **List ports, but treat those below 32768 on the backends' VNI as always listed.** | Chosen. Ordinary backends are as before, and nothing that was refused from a service port now leaves by the NAT. The price is that such hosts cannot call out from low ports. |

Hairpinned packets turn at the router. To turn inside the tier, a worker would have to pass a packet to another slot with the same guarantees of order and delivery as a switch.

## Health checks

The leader connected to backends from its own host. Where only the tunnel led to them, the checks did nothing. And two silent backends of three were taken for a leader that was cut off.

| option | verdict |
| --- | --- |
| Every worker checks every backend, and keeps its own verdicts. | 512 workers would send each backend 512 checks a second. Workers could disagree, which breaks affinity. |
| Each backend has a home slot, whose owner checks it. | No messages from the leader. But one worker behind a firewall would take its backends out for everybody. |
| **The leader deals the checks out, to another worker each round.** | Chosen. No state moves with a slot. |

The rule that ignored a silent majority is gone. What it guarded against is still harmless, since a VIP whose backends are all down uses all of them.

## DNS and NTP

A query had 5 s whether or not it was answered, and its port was then held down for two minutes. So an answer after 7 s was lost, and one address carried 330 lookups a second to one resolver.

Queries may use 40,000 ports of an address, and one host about 32,000 of those. At 1,000 a second a port must therefore come round within 32 s, whatever the design.

| option | verdict |
| --- | --- |
| Linux's rule for all UDP: 30 s, and two minutes for a stream. | It breaks RFC 4787 REQ-5 and the released meaning of `timeouts.udp`. A SIP phone that registers once would lose its mapping. |
| Tell queries by their contents. | A successor could then tell them too. But it needs a parser for each protocol on the packet path, and encrypted DNS on port 53 would lose its short quarantine. |
| Shorten the hold-down of every answered query. | Simple, but it gives up protection against late copies even where ports are plentiful. |
| **Count packets at ports 53 and 123, and waive an answered query's hold-down only instead of refusing.** | Chosen. |

So the port still says which flows may end early, and the flow's behaviour says whether it does. Short exchanges at other ports still have two minutes, and about 250 a second for each address and server.

What is left: above 330 lookups a second, a *second* answer to a query that comes over 20 s after the first can reach the port's next client. At 1,000 a second no NAT that ignores contents could keep a port for over 64 s.
After a failover, a flow to port 53 that was silent for over `dns_ntp` gets a new port, as it did before without any failover.

## Review

A review found these, and mended them:

- **A silent backend stayed in use while the tier kept rescaling.** A check that timed out was discarded if its slot had moved. The case `health` failed in 2 runs of 4. Now a slot's new owner reports an answer that it gets, and only that cancels the timeout. The case then passed 9 runs of 9, and a backend that took 0.6 s to answer stayed up through 397 rescales.
- **A switch that had missed a backend's removal** opened that host's next flow from the same port in the wrong slot, so that it was later remapped. The packet is now dropped.
- **`ferry_coordinator_backends_down`** had come to count a backend once for each VIP.
- **A late copy of a SYN got its connection's other late segments reset.** This is older than the balancer, whose reports only changed the simulator's draws so that `a_stall_of_a_second_sheds_and_refuses_nothing_at_forty_percent` met it.
  The first mend was wrong: it opened no flow for a SYN with the old number whose age put it before the close. Ages err by 200 ms, so it reset real connections that reused the number, in 5 seeds of 3,000, such as 10300000000000000108.
  Now the SYN opens a flow as it always did, and the late segments pass until the server answers it.

It filed [second-answer](../bugs/second-answer.md), which format 6 did not have and which is no limit, and [forwarded-hold-down](../bugs/forwarded-hold-down.md).
