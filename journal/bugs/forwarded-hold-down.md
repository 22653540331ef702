+++
status = "mended"
+++

# forwarded-hold-down: a new port forward ignored its port's hold-downs

## How it showed

By reading. A server that still sent UDP to a pool port's last flow reached the host to which that port had just been forwarded.

## Cause

A hold-down is kept by the port's own slot. Packets to a VIP are steered by their source, so they reached another slot, which took the old server for a new client.

## Fix

The table lists a port that has just left the pool as held. Its UDP is still steered to its own slot, which refuses it and follows streams as before. The slot's owner tells the leader once it
expects nothing more there, and the leader releases the port. The change's second step waits for the first such report, so an unused port takes UDP as soon as the command returns.

A fixed wait would have delayed every forward by two minutes, and would not have stopped a stream. A check by the command alone would have left a race.

## Cost

Hold-downs are digests of a port and a server, and cannot be searched by port. So a slot keeps one more digest for each port that has had UDP lately, which is 9 bytes.
A server that never falls silent keeps the forward's UDP closed.

## Tests

- `a_late_answer_to_a_port_that_has_just_been_forwarded_reaches_nobody` in `crates/flows/tests/slot/reaching.rs`
- `such_a_port_takes_tcp_at_once_and_is_released_for_udp_once_its_old_server_has_fallen_silent` in `crates/flows/tests/slot/reaching.rs`
- `tools/real-apps/run tier-forward-of-used-port`
