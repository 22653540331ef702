+++
status = "mended"
+++

# reuse-hangs: short connections hang on a port that their server has in TIME-WAIT

## How it showed
In two independent tests at 2c715550. One Linux client made 1,200 to 2,000 connections a second through one address to one Linux server, which closed first. Once the ports came round, thousands of connections
waited for over a second, and many for over 30. With `net.ipv4.tcp_rfc1337` on the server none of those recovered. ad4df48b had refused them at once.

## Cause
A port was taken early after any close with two acknowledged FINs, so the server often had it in TIME-WAIT. If the new SYN's timestamp was older than the last, the server answered with its old ACK.
The tier relied on a reset to clear that. But the reset shared the limit on answers to strays, a server may ignore it, and each copy of the SYN kept the same port.

## Fix
No port is taken early. [The decision](../decisions/short-connections.md#why-it-was-taken-out) has the other options.

A server may still have an old connection, if its TIME-WAIT outlasts the hold-down or its client comes back from the same port. The reset for its answer is earned by the client's SYN, and no limit on strays applies to it.

## Cost
An address carries about 500 new connections a second to one server again, and the rest are refused at once.

## Tests
- `a_syn_that_finds_only_ports_that_are_held_down_is_refused_at_once` in `crates/flows/tests/slot/short_connections.rs`
- `that_server_is_reset_however_many_strays_have_been_answered` in `crates/flows/tests/slot/restarts.rs`
