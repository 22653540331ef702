+++
status = "mended"
+++

# tidy: merging a route into its tenant's wider one dropped its bundles

## How it showed
In an independent test, a removed tenant's /24 was given to its neighbour, and later left to that neighbour's /16. None of 50 live flows passed.

## Cause
The fix of [bundled-old-holder](bundled-old-holder.md) lifted its check only while a route for the range itself existed.

## Fix
The table forgets a removed route's next hop when the range is routed there again. Routes for parts of the range lift the check only while they exist.

## Cost
Each change of the configuration reads the removed routes once.

## Tests
- `a_new_holders_bundles_pass_after_its_route_is_merged_into_its_wider_one` in `crates/protocol/tests/rules/hand_overs.rs`
