+++
status = "mended"
+++

# shadowed-holder: a second holder's removal let the first one pass again

## How it showed
In an independent test two tenants had a /24 of a neighbour's /16 in turn, at different next hops. Once both were removed, the first one's hosts left from the neighbour's address. 1f2b04bf has this bug too.

## Cause
A switch kept one entry for each sender and prefix, and the neighbour's own loss of the /24 replaced the first tenant's.

## Fix
It keeps a whole route's entry beside that of a part of a wider one.

## Cost
None.

## Tests
- `a_later_holder_elsewhere_does_not_end_the_refusal_of_the_one_before` in `crates/protocol/tests/rules/hand_overs.rs`
