+++
status = "mended"
+++

# who-forward: `ferry who` and `ferry flow` say that nobody has a forwarded port

## How it showed
An independent test forwarded a port of the pool to a tenant's host, which sent data from it. `ferry who` said "Nobody had it", and `ferry flow` said "No such flow". Both exited with 1.

## Cause
Only translated flows were logged, and nothing recorded that a port had left the pool. The search of live flows did not compare the address that a client had called.

## Fix
The owner of a port's slot writes a `forwarded` line for every IPv4 VIP: when it appears or its backends change, when the slot changes hands, after lost entries, and every hour. `ferry who` names the backends and their tenant. It exits with 3, since it cannot name one connection. `ferry flow` compares all of a flow's addresses.

Logs of the last release have no such lines, so by themselves they still cannot show a forward.

## Other options
Logging each connection through a forward would name it exactly. That was not built: anybody outside could then fill the log's queue with SYNs, and push out the tenants' lines.

## Cost
One line for each VIP and hour, and one more when its slot moves.

## Tests
- `a_forwarded_port_is_never_said_to_be_nobodys_and_its_hosts_are_named` in `crates/node/src/nat_log/tests.rs`
- `a_flow_is_found_by_the_address_that_its_client_called` in `crates/flows/tests/slot/selecting.rs`
