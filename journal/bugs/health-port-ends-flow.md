+++
status = "mended"
+++

# health-port-ends-flow: a health check took a port that was in use

## How it showed
In an independent test `vip set --health-port 40000` succeeded without `--force`, and ended the backend host's TCP connection from that port. 1f2b04bf has this bug too.

## Cause
The search for flows had its own list of the ports that a VIP takes, which lacked the health checks' ports.

## Fix
It uses the list by which the switches steer.

## Cost
Turning on a tenant's health check takes one walk through the slots.

## Tests
- `a_port_that_has_a_translated_flow_becomes_a_health_port_only_by_force` in `crates/ferry/tests/commands/watching/editing.rs`
