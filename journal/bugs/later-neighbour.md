+++
status = "mended"
+++

# later-neighbour: a removed tenant's bundles passed for those of a later neighbour

## How it showed
In an independent test, a /24 was removed, and another tenant then got the /16 at the same next hop. All 50 of the old hosts opened flows as that tenant's.

## Cause
The fix of [bundled-old-holder](bundled-old-holder.md) judged only at the removal whether a next hop was shared.

## Fix
The table keeps the next hops of every removed route, as in [other-hop](other-hop.md).

## Cost
The later tenant's own bundles from that range and next hop are dropped too, until it has had a route for the range itself.

## Tests
- `a_removed_tenants_bundles_do_not_pass_for_those_of_a_later_neighbour` in `crates/protocol/tests/rules/hand_overs.rs`
