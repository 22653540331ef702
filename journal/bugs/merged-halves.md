+++
status = "mended"
+++

# merged-halves: a tenant was cut off when it merged its routes for parts of a removed range

## How it showed
In an independent test a tenant got both halves of a removed /24, and later a /22 in their place. Its 20 open connections went silent. No release has this bug.

## Cause
A route for a part of the range admitted its next hop, but only one for the whole range was remembered to have done so.

## Fix
That part is cut out of the entry.

## Cost
An entry may become one for each bit between the two prefixes' lengths.

## Tests
- `a_next_hop_that_was_named_for_part_of_a_removed_range_stays_so_for_that_part` in `crates/protocol/tests/rules/hand_overs.rs`
