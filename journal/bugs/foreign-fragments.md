+++
status = "mended"
+++

# foreign-fragments: sound fragments from outside were dropped as `bad_checksum`

## How it showed
In an independent test, no 3,000-byte datagram passed from an outside server whose address had a VIP at another port, nor from a retired public address that was in use elsewhere. 1f2b04bf does not have this bug.

## Cause
The fix of [hairpin-fragments-mix](hairpin-fragments-mix.md) took every packet between the pool and a VIP's address for the tier's own, and required its hashed identification.

## Fix
That is required only from a public address that is not retired, and from a VIP's own port. The checksum is still checked for the rest.

## Cost
The last hairpinned flows of a retired address have only the checksum. An outside server that still answers from the very port of a VIP has its fragmented answers dropped.

## Tests
- `only_a_source_that_is_surely_the_tiers_must_have_its_identification` in `crates/protocol/tests/rules/hand_overs.rs`
