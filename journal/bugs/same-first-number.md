+++
status = "mended"
mechanism = "NAT and TCP tracking"
+++
# same-first-number: a device that reconnects from the same port and sequence number hangs for two hours

## How it showed
In an independent test at 2c715550 a device lost power, and its server closed and forgot the connection. The device connected again from the same port and the same initial sequence number, as small stacks with no source of randomness do.
10 of 10 got no answer to eight SYNs, through the NAT and at a VIP, in three runs of three. The server's answers were dropped as `tcp_window`, and the flow had 2 h 4 min to go. With another number all connected. The hosts were mocks.

## Cause
`note_new_syn` in `crates/flows/src/tcp.rs` takes a SYN with the old number for a copy. So the server's new SYN-ACK is judged by the old connection's windows.

## Fix
If the server acknowledges the client's first number after the handshake, from a number that does not fit the old connection, both ends are challenged, as for any other restart.
Late copies of the old SYN and of its answer still pass, and change nothing. If the backend takes no new connections it may be dead, so there a second such SYN challenges the client, if the flow had been silent for two seconds when the first reached the tier.
A first attempt lacked that condition, and the simulator showed it dropping copies that had waited in a switch.

## Cost
None.

## Tests
- `and_after_a_connection_that_it_never_closed` in `crates/flows/tests/slot/restarts.rs`
- `such_a_client_connects_though_neither_end_hears_its_challenge` in `crates/flows/tests/slot/restarts.rs`
- `such_a_client_avoids_a_backend_that_is_down` in `crates/flows/tests/slot/restarts.rs`
- The case `handshake:same-number` in `tools/promises/cases/handshakes.py`
