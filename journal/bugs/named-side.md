+++
status = "mended"
+++

# named-side: an instance that has lost every named tenant's host keeps its slots

## How it showed
In an independent test it still had all its slots after 70 s, beside an idle spare.

## Cause
`detector/sides.rs` reads only `edge.routes`, and not the named tenants' routes.

## Fix
The tenants' side is also judged by all its next hops, the named tenants' included. `detector/routes.rs` keeps them, and reads only the tenants that a change touches.

The old test of `edge.routes` alone stays beside it. Otherwise one named tenant that still answered would hide the loss of the default tenant's routers.

## Cost
A coordinator keeps a count for each next hop.

## Tests
- `an_instance_that_has_lost_the_hosts_of_all_named_tenants_is_cut_off` in `crates/sim/tests/races/size/destinations.rs`
