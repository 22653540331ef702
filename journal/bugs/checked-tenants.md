+++
status = "open"
severity = "low"
breaks = ["B14"]
harm = "delay"
summary = "With 16,000 tenants behind checked next hops, a worker spends most of a core on their pings."
when = "Thousands of tenants share next hops that have `health_check`."
effect = "Each worker spends most of a core on pings."
remedy = "Check only the routes that need it."
mechanism = "Next hops"
+++

# checked-tenants: a change of the tenants goes over every checked router

It came with the fix of [shared-check](shared-check.md). 2c715550 does not have it.

## How it showed
An independent test added 15 tenants, one at a time, to 16,000 that shared two checked next hops. The longest wait was 62 to 102 ms each time, and 3 to 11 ms with 2c715550. While neither next hop answered, a nearly idle instance took 82% of a core, against 3%.
That was a development build on a busy machine, beside a release build.

## Cause
Each such VNI has a group of its own, and `Egress::configure_groups` and `NextHops::configure_routers` made all groups and routers anew at each change.

## Fix
The stall is mended. The routes say which groups have changed, and only those and their routers are made anew. A router keeps its index for as long as it is there.
Run again with the same kind of build for both, the longest waits were 4 to 6 ms, where they had been 44 to 66.

To share one group among all VNIs again, and look up a router only while some router is down, was weighed. That would cost packets a lookup for as long as any tenant has a dead router.

## What is left
The time at rest, which was 70% of a core in both of those runs.

## Tests
- `a_change_of_one_tenant_makes_no_other_tenants_group_anew` in `crates/protocol/src/next_hop/egress/groups.rs`
- `after_any_changes_each_route_has_its_next_hops_and_each_router_is_probed_once` in `crates/protocol/src/next_hop/egress/groups.rs`
