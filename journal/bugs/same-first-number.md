+++
status = "open"
severity = "medium"
breaks = ["B16", "N58"]
harm = "outage"
summary = "A small device that restarts, and connects from the same port with the same sequence number, gets no answer for two hours."
when = "A client loses a TCP connection in silence, and its server forgets it. The client connects again from the same port and initial sequence number."
effect = "Its SYNs get no answer and no error, until the old flow times out."
remedy = "End the old flow with `ferry flow kill`, or have the device use another port."
mechanism = "NAT and TCP tracking"
+++
# same-first-number: a device that reconnects from the same port and sequence number hangs for two hours

## How it showed
In an independent test at 2c715550 a device lost power, and its server closed and forgot the connection. The device connected again from the same port and the same initial sequence number, as small stacks with no source of randomness do.
10 of 10 got no answer to eight SYNs, through the NAT and at a VIP, in three runs of three. The server's answers were dropped as `tcp_window`, and the flow had 2 h 4 min to go. With another number all connected. The hosts were mocks.

## Cause
`note_new_syn` in `crates/flows/src/tcp.rs` takes a SYN with the old number for a copy. So the server's new SYN-ACK is judged by the old connection's windows.

## A fix to try
After the handshake, take a SYN-ACK that acknowledges the client's first number from a new number of its own for a restart. Challenge both ends, as for any other.

## Tests
- Expected to fail: the case `handshake:same-number` in `tools/promises/cases/handshakes.py`
