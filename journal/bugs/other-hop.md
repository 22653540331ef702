+++
status = "mended"
+++

# other-hop: bundles were dropped from a next hop that the removed route never had

## How it showed
In an independent test, a removed /24 shared its next hop with a /8, and lay in a /16 at another. The bundles of the /16's tenant from that range were all dropped.

## Cause
The fix of [bundled-old-holder](bundled-old-holder.md) kept one flag, and did not look at a bundle's sender.

## Fix
The table keeps an entry for each next hop of a removed route, and a switch looks a bundle up by its sender.

## Cost
A route with several next hops takes as many of the 4,096 entries. Bundles from its other peers went unchecked until [peer-bundles-old-holder](peer-bundles-old-holder.md).

## Tests
- `bundles_pass_from_a_next_hop_that_the_removed_route_never_had` in `crates/protocol/tests/rules/hand_overs.rs`
