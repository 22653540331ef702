+++
status = "mended"
+++

# grown-range: a range that grew inside its neighbour's was refused, and later passed for the neighbour's

## How it showed
In an independent test a tenant's /25 became a /24, inside a neighbour's /16 at the same next hop. All its bundles from the new half were dropped. Once the tenant was removed, they passed as the neighbour's.

## Cause
The table remembered the half that the neighbour had lost, and the /24 counted as a wider route around that half. And a switch read only the longest entry, which hid that of the removed /24.

## Fix
An entry notes the length of the route that it was cut from, and any longer route counts as one for the range. A switch reads every entry that covers a host.

## Cost
None.

## Tests
- `a_range_that_grows_inside_its_neighbours_is_its_tenants_until_that_is_removed` in `crates/protocol/tests/rules/hand_overs.rs`
