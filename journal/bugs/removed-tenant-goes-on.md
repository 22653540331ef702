+++
status = "mended"
+++

# removed-tenant-goes-on: a removed tenant's hosts went on as the default tenant's

## How it showed

An independent test removed a named tenant that was in `edge.tenants_vni`, while `edge.routes` had no route to tenants. Its hosts went on sending. All 200 UDP flows went on from other public ports, and when the range was given to another customer, that one got the servers' packets.

## Cause

A switch checks no source on a side that has no routes. A worker refused a host without a route only if the table listed a removal of that host from the same tenant, and the default tenant had lost nothing.
A peer's `speaks_for` could open such flows too, for a range that never had a route or whose removal had been forgotten.

## Fix

A host opens no flow unless its own tenant has a route to it. No answer could have reached such a host anyway. A side with no routes at all is still open to any host, except those in a range that a named tenant has lost, for as long as the table remembers that removal.

The first rule closed the tenants' side once the tier had had a named tenant. That refused honest hosts of the default tenant, which an existing test showed.

It costs one route lookup for each new flow. One-way UDP from a host with no route no longer passes.

## Tests

- `a_removed_tenants_hosts_do_not_go_on_as_the_default_tenants` in `crates/protocol/tests/rules/hand_overs.rs`
- `a_peer_that_speaks_for_a_range_with_no_route_opens_no_flow_for_its_next_holder_to_get` in `crates/protocol/tests/rules/hand_overs.rs`
