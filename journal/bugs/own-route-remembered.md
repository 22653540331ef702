+++
status = "mended"
+++

# own-route-remembered: a route was remembered as removed when only part of it changed hands

## How it showed
In an independent test a tenant had a /16, and a /24 inside it with another MAC address. One /32 of the /24 went to a second tenant. `tenant set --remove-route` of the /24 then succeeded without `--force`, and none of 100 open flows passed. No release has this bug.

## Cause
The table recorded the whole /24 when a part of it was lost, and the switch ignored that the wider route was the same tenant's.

## Fix
Each entry names its tenant, and drops no frame whose source is still that tenant's. Of a route that stays, only the hosts that changed hands are recorded, which matters for `edge.routes`, where nothing names the holder.

## Cost
Up to five more bytes for each of the 4,096 entries.

## Tests
- `a_tenant_may_merge_its_own_routes_after_one_host_has_gone_to_another` in `crates/protocol/tests/rules/hand_overs.rs`
- `a_range_that_comes_back_to_a_tenants_wider_route_may_send_from_its_old_mac` in `crates/protocol/tests/rules/hand_overs.rs`
