+++
status = "open"
severity = "low"
breaks = ["B14"]
harm = "delay"
summary = "With 16,000 tenants behind checked next hops, each new tenant holds all packets for about 90 ms."
when = "Thousands of tenants share next hops that have `health_check`, and a tenant is added or those next hops answer no pings."
effect = "Every flow's packets wait for up to 100 ms at each change. While the next hops are silent, a worker spends most of a core on them."
remedy = "Add tenants in one change."
mechanism = "Next hops"
+++

# checked-tenants: a change of the tenants goes over every checked router

It came with the fix of [shared-check](shared-check.md). 2c715550 does not have it.

## How it showed
An independent test added 15 tenants, one at a time, to 16,000 that shared two checked next hops. The longest wait was 62 to 102 ms each time, and 3 to 11 ms with 2c715550. While neither next hop answered, a nearly idle instance took 82% of a core, against 3%.
That was a development build on a busy machine, beside a release build.

## Cause
By reading, each such VNI now has a group of its own, and `Egress::configure_groups` and `NextHops::configure_routers` go over all of them at each change. The time at rest was not profiled.

## Tests
None has been written yet.
