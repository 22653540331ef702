# endless-orphan: after a death, a UDP server that never stops sending is barred for ever

**Open.**

## How it showed
In a slot alone. Both ends of a tunnel have fixed ports, and send every 25 s. Their owner dies. Seven hours later the client is still refused, though it has been told a thousand times. On the shipped program, with a timeout of 4 s, none of 2,000 such clients came back.

## Cause
It came with the fix of [listener-remap](bug-listener-remap.md). An heir opens no flow that could be an [orphan](bug-crowded-stream.md) until that one's server has been silent for a timeout. It cannot tell which client was the
orphan's, and does not remember whom it has told. Before, such a client came back after two minutes, and one that only listened was silently remapped, which is worse.

## Fix
One was tried, and is not in the code yet. After its quarantine, a slot holds down each port to which an orphan sends, and remembers for a timeout each tenant that it refuses for one, by two digests, since a chance match
would remap a client. From a second later that tenant may open its flow, on another port. Nobody is let in until every orphan's packet for a whole timeout has come to a port that is held down. After 4,096 such notes a slot refuses as before.

On the shipped program, 2,000 of 2,000 tunnels then came back, each after a refusal, where none had. No packet reached another client, and the races and three minutes of the UDP audit passed.
But `every_overloads_queue_is_short` in `crates/sim/tests/seeds.rs` failed: with seeds 1900000961 and 1000001900000856 a switch shed a packet without excuse. Both pass without the change.
Its slightly longer state probably only shifts their timing, since 3 of 1,600 other such seeds fail alike without it: 1900001350, 1900001539 and 1900001647. That was not traced.

It would leave a VIP's client barred. A backend's packet does not name its VIP, so the old stream could reach that client from another VIP.

## Cost
None.

## Tests
`a_client_that_has_been_refused_gets_a_new_flow_though_its_server_never_stops` in `crates/flows/tests/slot/orphans.rs`.

## Known issue
After an instance dies, a UDP server that goes on sending to one of its flows, as a tunnel's peer may, gets no new UDP flows in that flow's slot for as long as it does. The same holds for a VIP's client to which a backend goes on sending. A client with a fixed port is then refused without end. Have it use another port, or keep the server silent for `timeouts.udp`.

## Review
The review of listener-remap found it.
