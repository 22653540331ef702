+++
status = "open"
severity = "medium"
breaks = ["B16", "D49"]
harm = "security"
summary = "Packets forged from a UDP server's address keep its flows open, hold about a third of all ports, and get new flows refused."
when = "An attacker forges the address of a UDP server that tenants use, at 640 packets a second for each public address."
effect = "Flows to that server never end, and new ones are refused. Such flows can come to hold a third of the pool, and what tenants open to that server in four minutes. A real server that streams to so many silent clients gets no new flows either."
remedy = "Filter the forged packets upstream."
+++

# forged-strays: forged packets in a server's name keep tenants from that server

Part of it is mended: such flows have a bounded share of the ports and of the room. New flows to the server that is named are still refused.

## Why this is still a bug

A forger who sends what a streaming server would cannot be told from one, so a listener's flow must stay. The argument goes no further. It does not show that new flows must be refused
with most of the pool free, or that packets which match no [query's identifier](../decisions/queries.md) must keep a DNS lookup alive. What happens after a failover is [endless-orphan](endless-orphan.md), which is open too.

Real DNS and NTP queries now pass once the quarantine is over. The marked test about a resolver sends other bytes.

## How it showed
In a slot alone. A forger who sees nothing sends one datagram in a server's name to each public port every 100 s, which is 640 a second for each address. After half an hour, 0 of 5,000 new flows to that server opened.

## Cause
Anyone can renew a stream. Since the fix of [listener-remap](listener-remap.md) such packets keep the flows themselves alive, which at first let them use up the whole pool.
After a death they also keep [orphans](crowded-stream.md) alive.

## Fix
A flow that only its server has kept alive for a timeout is a *listener*. Once listeners have half of what is free of a slot's ports or room, and an eighth of the whole, no new UDP goes to any remote end that has one.
So a forger bars only the servers that he names, however many those are.

For a server that could be streaming, no fix can exist inside the tier. Take two runs in which the same tenants open the same flows and fall silent. In one the server streams to each of them, and in the other a forger sends the same
bytes at the same times. The tier sees the same in both, so it does the same. If it ever ends such a flow, or gives its port to another client of that server, then in the first run it has ended a live flow or
passed a stream to the wrong client. So it keeps them in both, and the ports towards that server run out. A right answer comes before new connections.

To ask the client would not help: UDP has no question that every client answers. After a death it is the same with orphans, except that a client which tries again from the same port [is let in](endless-orphan.md).

## Cost
Reasoned. In a slot that has that many honest listeners, their servers get no new UDP flows. A tenant's UDP packet writes its time into spare bytes of its record.

## Tests
- `forged_strays_leave_a_quarter_of_the_ports_to_others_however_many_servers_they_name` and `a_server_whose_clients_speak_may_have_every_port_that_udp_can` in `crates/flows/tests/slot/streams.rs`.
- `forged_strays_hold_a_third_of_the_ports_or_of_the_room` in `crates/flows/tests/slot/streams.rs`.
- Expected to fail: `forged_strays_do_not_keep_tenants_from_a_server_for_ever` and `after_a_death_a_trickle_in_a_resolvers_name_does_not_keep_tenants_from_it` in `crates/flows/tests/slot/streams.rs`.

## Known issue
Someone who forges the address and port of a UDP server that tenants use, at 640 packets a second for each public address, keeps every flow to that server from ending. Once such flows have a third of the pool, new flows to that server are refused. After an instance's death such a forger can have each new UDP flow to a server refused once in that instance's slots, which keeps out a client that never tries again from the same port. Real DNS and NTP queries pass. To hold the ports of a server on port 53 or 123 takes 13,000 packets a second for each address, but to bar it after a death takes one for each slot every few seconds. Filter the forged packets upstream, and the ports come free within four minutes.

## Review
The review added the bound, and tested it in slots alone, with one forged server and with 500.
A second review found that it only refuses new flows. On the shipped program a forger stopped at 47,864 ports of 64,000, 200 honest listeners kept every packet and their ports, and 7,000 other flows all opened.
A third read the argument. It holds for a forger whose packets could be a live stream's. It does not show that a resolver must be so cheap to bar: once the ports of its orphans are known, only a client's first query has to be refused,
but a query's next try has another port, and is a first one again.
