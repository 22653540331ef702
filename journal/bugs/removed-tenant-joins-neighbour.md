+++
status = "mended"
+++

# removed-tenant-joins-neighbour: a removed tenant's hosts went on as those of the tenant around it

## How it showed

An independent test removed a tenant whose /24 lay inside another's /16, in one VNI and behind one next hop. Its hosts went on sending. All 200 flows went on from the neighbour's own public address, and the answers went to the neighbour's MAC address.

## Cause

A host belongs to the tenant with the longest route to it, and that next hop may speak for the whole /16.

## Fix

From format 8 on, the table remembers the prefix and the MAC address of the last 4,096 routes whose hosts were removed, on either side. A switch drops a frame from that address while only a wider route to another address covers its source.

To require every frame to come from its route's `mac` was rejected, because VRRP routers send from another address than the one they listen on. For the same reason a route for the range itself lifts the check. Its next hop is then trusted to have disconnected the last holder.
Edge bundles have no MAC addresses, and have [a rule of their own](bundled-old-holder.md).

Once a route has been removed, this costs one hash lookup for each plain VXLAN packet.

## Tests

- `a_removed_customers_hosts_do_not_go_on_as_those_of_the_range_around_them` in `crates/protocol/tests/rules/hand_overs.rs`
- `but_a_tenant_may_merge_its_own_routes` in the same file
