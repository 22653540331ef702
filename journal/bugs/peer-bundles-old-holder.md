+++
status = "mended"
+++

# peer-bundles-old-holder: a removed tenant's bundles passed from one of its peers

## How it showed
A reading of the code found it, as what was left of [other-hop](other-hop.md).

## Cause
The table remembered a removed route's next hops, but not the addresses in `peers` or `speaks_for` that could also send for its hosts. If one of those served a wider route, the bundles passed for that route's.

## Fix
A removed route has an entry for each such prefix too.

## Cost
Those entries count towards the 4,096, and are the first to be forgotten.

## Tests
- `a_removed_tenants_bundles_do_not_pass_from_one_of_its_peers_either` in `crates/protocol/tests/rules/hand_overs.rs`
- `nor_do_a_removed_routes_bundles_from_a_peer_that_spoke_for_it` in `crates/protocol/tests/rules/hand_overs.rs`
