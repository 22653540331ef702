+++
status = "mended"
+++

# unnamed-to-named: a removed route of the default tenant passed for a named tenant with the same `mac`

## How it showed
In an independent test a /24 in `edge.routes` was removed, and its hosts left from the address of the named tenant around it. 1f2b04bf has this bug too.

## Cause
An equal MAC address counted as the same holder if the last holder had no name, whether or not the present one had.

## Fix
Neither may have a name.

## Cost
A named tenant that takes over such a range needs a route for the range itself, at least once.

## Tests
- `a_removed_route_of_the_default_tenant_does_not_pass_for_a_named_one_with_its_mac` in `crates/protocol/tests/rules/hand_overs.rs`
