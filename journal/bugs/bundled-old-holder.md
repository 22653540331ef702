+++
status = "mended"
+++

# bundled-old-holder: a removed tenant's hosts went on as their neighbour's, in edge bundles

## How it showed
An independent test repeated [removed-tenant-joins-neighbour](removed-tenant-joins-neighbour.md) with edge bundles. All 50 of the removed tenant's hosts went on from the neighbour's own address. 1f2b04bf has this bug too.

## Cause
A switch knew a removed route's packets by their MAC address, and a bundle has none.

## Fix
From format 8 on, the table notes a removed route's next hops. Every packet that they bundle from its range counts as the last holder's.

The first attempt noted only whether the route shared a next hop with a wider one. See [tidy](tidy.md), [other-hop](other-hop.md) and [later-neighbour](later-neighbour.md).

## Cost
Nothing tells the neighbour's own new hosts in that range from the old ones. Their bundled packets are dropped too, until the neighbour has a route for the range itself. Once a route has been removed, each bundled packet takes one more hash lookup.

## Tests
- `a_removed_tenants_bundles_do_not_pass_for_those_of_the_neighbour_that_shared_its_next_hop` in `crates/protocol/tests/rules/hand_overs.rs`
