# A lookup has one lifetime

## The problem

A successor cannot tell an old socket's next query from a new socket's first. So it must refuse queries for as long as any lookup can last, or [some socket is remapped in silence](../bugs/dns-socket-remapped.md).
Lookups lasted 5, 30 or 120 s by what they had done, and the quarantine was 5 s. Reports to the coordinators covered the difference, unless the owner died first or a report was lost.

## How long

The time must cover the longest wait for one answer, and the gap before a retry from the same socket.

| client | waits for one query | from |
| --- | --- | --- |
| glibc | 5 s by default, 30 s at most | resolv.conf(5) |
| musl | half its timeout, so 2.5 s, and then asks again | `res_msend.c` |
| systemd-resolved | 5 s at most | `DNS_TIMEOUT_MAX_USEC` |
| BIND | 9 s at most | `MAX_SINGLE_QUERY_TIMEOUT` |
| dnsmasq | 10 s | `TIMEOUT` |
| unbound | by each server's round trip, doubling after each loss, up to two minutes | its page on timeouts; the bound is from memory |
| Go | 5 s, from resolv.conf | from memory |
| chrony | discards an answer after 3 s, and takes a new port for each poll | from memory |

| lifetime | ports that 1,000 lookups a second hold, of an address's 40,000 | refused after a death | beside a dead switch | verdict |
| --- | --- | --- | --- | --- |
| 5 s | 5,000 | 5 s | 39 s | glibc's retry races with the flow's end, and BIND and dnsmasq lose slow answers. |
| **10 s** | 10,000 | 10 s | 44 s | Chosen. It covers every default above, except unbound's wait for a server that has long been silent. |
| 30 s | 30,000 | 30 s | 66 s | Three quarters of the ports, and three times the outage, for answers that nobody waits for. |

All of that is arithmetic. A tenant's `max_ports` now holds half as many answered lookups a second, and three times as many unanswered ones.

## What may prolong it

Only the client's packets do. If a server's did, it could keep a dead owner's lookup alive past any quarantine.

## Flows that mix queries with other UDP

| option | verdict |
| --- | --- |
| Each flow refuses its client's packets of the other kind. | Right, but it cuts off a tunnel that begins with a DNS handshake. And one odd first packet would cost a forwarder's shared socket two minutes. |
| Any query turns a flow into a lookup. | About one random packet in eight million passes for NTP. A busy VPN at port 123 would soon have a timeout of ten seconds. |
| **A lookup stays one whatever it carries. Other UDP refuses one query, and becomes a lookup at the second in a row.** | Chosen. A successor also holds a lookup's other packets to the quarantine of other UDP. |

Real traffic is not random, which was a wrong guess. OpenVPN's data packets under one key of eight passed for NTP version 1 once in 256, so a review saw a tunnel at port 123 lose packets and then its port. Version 1 now counts only at exactly 48 bytes.

## Upgrades

A new worker gives every lookup one lifetime at once, which is all that an old successor needs. But an old worker's lookups last two minutes. So a new successor waits that long while format 8 is active, and
the finalization records two minutes as the longest timeout in use. It falls like any timeout that an operator has lowered. An old successor still needs old coordinators to pass it the reports, so instances are upgraded first and rolled back last.
