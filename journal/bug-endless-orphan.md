# endless-orphan: after a death, a UDP server that never stops sending is barred for ever

**Open.**

## How it showed
In a slot alone. Both ends of a tunnel have fixed ports, and send every 25 s. Their owner dies. Seven hours later the client is still refused, though it has been told a thousand times.

## Cause
It came with the fix of [listener-remap](bug-listener-remap.md). An heir opens no flow that could be an [orphan](bug-crowded-stream.md) until that one's server has been silent for a timeout. It cannot tell which client was the
orphan's, and does not remember whom it has told. Before, such a client came back after two minutes, and one that only listened was silently remapped, which is worse.

## Fix
None was tried. An heir could remember each client that it has refused, and let that one open a flow, on a port to which no orphan sends. It would have to note the orphans' ports too, both in bounded memory.

## Cost
None.

## Tests
`a_client_that_has_been_refused_gets_a_new_flow_though_its_server_never_stops` in `crates/flows/tests/slot/orphans.rs`.

## Known issue
After an instance dies, a UDP server that goes on sending to one of its flows, as a tunnel's peer may, gets no new UDP flows in that flow's slot for as long as it does. The same holds for a VIP's client to which a backend goes on sending. A client with a fixed port is then refused without end. Have it use another port, or keep the server silent for `timeouts.udp`.

## Review
The review of listener-remap found it.
