+++
status = "mended"
+++

# bundled-same-mac: a removed tenant passed for a neighbour that had the same next hop and `mac`

## How it showed
In an independent test, 100 of a removed tenant's 100 hosts went on from its neighbour's own address. 1f2b04bf has this bug too.

## Cause
The check for removed routes passed every packet if the two routes had one MAC address, even from an edge bundle, which has none.

## Fix
A MAC address stands for a holder only in `edge.routes`, whose holders have no names. A named tenant's range passes to another only by a route for that range, for frames and bundles alike.

## Cost
A neighbour that takes such a range back needs a route for it, at least once.

## Tests
- `a_removed_tenant_does_not_pass_for_a_neighbour_that_has_its_next_hop_and_its_mac` in `crates/protocol/tests/rules/hand_overs.rs`
