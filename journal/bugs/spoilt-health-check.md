+++
status = "mended"
+++

# spoilt-health-check: one route spoils the health check of another

## How it showed
In an independent test, a tenant had two checked gateways. An earlier tenant had a host that answers no ping behind the first. When the second died, half of the flows stayed with it.

## Cause
A next hop was pinged with the VNI, MAC and gateway of the first route to have it. So the live one seemed silent too.

## Fix
It is pinged by the first route that has `health_check`, if any has. That costs nothing. A next hop still has one state for all routes, so the first checked route must name a gateway that answers.

## Tests
- `a_next_hop_is_pinged_by_the_route_that_checks_it` in `crates/protocol/src/next_hop/tests.rs`.
