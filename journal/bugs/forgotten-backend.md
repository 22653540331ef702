+++
status = "limit"
severity = "low"
breaks = ["D1"]
when = "The log is lost, and the new configuration lacks a tenant's backend that still sends UDP to its old clients."
effect = "Those packets reach their client from a port of the NAT pool, instead of being refused."
remedy = "Restore a recent backup, or found the new tier with the old VIPs."
+++

# forgotten-backend: an old backend's answers leave by the NAT after the log is lost

## Why this is a limit

Take two runs in which the log and every node are lost, and a tier is founded from a file with no VIPs. In one, a tenant's host was a backend of the old tier, and goes on sending to a client. In the other it never was,
and calls out from that port. The file and the packets are the same, so the new tier treats them alike, and to refuse the second for ever is to be no NAT. It does refuse both for `timeouts.udp`, as any successor does, so the backend is told first.

## How it showed

`simulate replay 10240000001000000030` lost the log twice and founded a new tier. A backend of the old tier's VIP then sent UDP, which came out from a public port.

## Cause

A tenant's packet is an answer only if its source port is listed. A tier that has never heard of the backend sees a tenant that opens a flow. A restore also dropped the
ports of retired backends, which is mended.

## Tests

- `a_restore_remembers_the_ports_of_retired_backends` in `crates/protocol/tests/rules/restores.rs`
- `an_answer_of_a_backend_that_a_lost_log_knew_does_not_leave_by_the_nat` in `crates/flows/tests/slot/reaching.rs`, expected to fail
