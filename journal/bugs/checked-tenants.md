+++
status = "mended"
mechanism = "Next hops"
+++

# checked-tenants: a change of the tenants went over every checked router

It came with the fix of [shared-check](shared-check.md). 2c715550 does not have it.

## How it showed
An independent test added 15 tenants, one at a time, to 16,000 that shared two checked next hops. The longest wait was 62 to 102 ms each time, and 3 to 11 ms with 2c715550. While neither next hop answered, a nearly idle instance took 82% of a core, against 3%.
That was a development build on a busy machine, beside a release build.

## Cause
Each such VNI has a group of its own, and `Egress::configure_groups` and `NextHops::configure_routers` made all groups and routers anew at each change.

At rest a worker woke for each probe, 32,000 times a second. Its probes sped up as long as no ping was seen to be dropped, and a next hop that answers nothing is never seen to drop one.

## Fix
The routes say which groups have changed, and only those and their routers are made anew. A router keeps its index for as long as it is there.
Run again with the same kind of build for both, the longest waits were 4 to 6 ms, where they had been 44 to 66.

To share one group among all VNIs again, and look up a router only while some router is down, was weighed. That would cost packets a lookup for as long as any tenant has a dead router.

A worker now wakes at most once a millisecond for these probes. It sends 200 a second to a next hop at which no router has answered for 3 s. With both next hops silent, the instance took 21% of a core where it had taken 70%.
That was in its first 20 s, while each router's first probe is still repeated, and it includes the changes and some traffic. The test of this also found [slow-return](slow-return.md).

## Cost
If only a few of thousands of routers come back at a silent next hop, and its first is not among them, they are found later: one among 16,000 within 80 s.

A next hop that answers every ping still gets one a second for each VNI, which is [the cost of checking each](shared-check.md). What 32,000 such pings a second cost a worker was not measured.

## Tests
- `a_change_of_one_tenant_makes_no_other_tenants_group_anew` in `crates/protocol/src/next_hop/egress/groups.rs`
- `after_any_changes_each_route_has_its_next_hops_and_each_router_is_probed_once` in `crates/protocol/src/next_hop/egress/groups.rs`
- `thousands_of_routers_are_probed_in_few_turns_and_only_slowly_while_none_answers` in `crates/protocol/src/next_hop/tests.rs`
