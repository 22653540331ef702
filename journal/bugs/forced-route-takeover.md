+++
status = "mended"
+++

# forced-route-takeover: a named tenant's flows were not ended when a route in `edge.routes` took its hosts

## How it showed

By a reading of the code. The flows kept their ports until they timed out, and their servers were not told.

## Cause

Only a change of tenants worked out which hosts each tenant had lost.

## Fix

A change of `edge.routes` does so too, in both directions. It takes effect once format 8 is finalized, since every node must derive the same table from a change.

## Cost

Such a change reads the routes of the named tenants that share `edge.tenants_vni`.

## Tests

- `a_tenant_loses_the_flows_of_hosts_that_a_route_of_the_default_tenant_takes` in `crates/flows/tests/slot/tenants.rs`
