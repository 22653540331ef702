# forged-strays: forged packets in a server's name keep tenants from that server

**Open.**

## How it showed
In a slot alone. A forger who sees nothing sends one datagram in a server's name to each public port every 100 s, which is 640 a second for each address. After half an hour, 0 of 5,000 new flows to that server opened.

## Cause
Anyone can renew a stream. Since the fix of [listener-remap](bug-listener-remap.md) it is worse: such packets keep the flows themselves alive, so their ports are lost to every server, and to TCP.
After a death they also keep [orphans](bug-crowded-stream.md) alive.

## Fix
None was found. A forged datagram is the same, bit for bit, as one from a server whose client only listens. Any bound on how long those may go on ends a live flow, or lets a true stream reach the port's next tenant.
Both are worse than to refuse new flows. Not tried: a limit on the share of a slot's ports that one remote host may hold, which would confine the harm to that server again.

## Cost
None.

## Tests
`forged_strays_do_not_keep_tenants_from_a_server_for_ever` in `crates/flows/tests/slot/streams.rs`.

## Known issue
Someone who forges the address and port of a UDP server that tenants use, at 640 packets a second for each public address, keeps every flow to that server from ending, until the pool is used up.
After an instance's death he can keep new UDP to any host out of its slots. DNS and NTP flows cannot be kept so. Filter the forged packets upstream, and the ports come free within four minutes.
