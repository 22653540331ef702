+++
status = "open"
severity = "low"
breaks = ["B6"]
harm = "lost packets"
summary = "A new health port ends a connection from that port, without `--force`."
when = "`vip set --health-port` names a port from which a tenant's backend has a TCP connection through the NAT."
effect = "The command succeeds, and the connection ends."
remedy = "Choose a health port outside the hosts' ephemeral range."
+++

# health-port-ends-flow: a health check takes a port that is in use

## How it showed
In an independent test `vip set --health-port 40000` succeeded without `--force`, and ended the backend host's TCP connection from that port. Port 40001 did no harm. 1f2b04bf has this bug too.

## Cause
By a reading of the code, `taken_ports` in `wire/src/vip/taken_ports.rs` omits health ports, though `service_ports` has the switches steer them like backends' ports.

## Fix
None was tried. `taken_ports` could be derived from `service_ports`.

## Cost
Not known.

## Tests
- `a_port_that_has_a_translated_flow_becomes_a_health_port_only_by_force` in `crates/ferry/tests/commands/watching/editing.rs`
