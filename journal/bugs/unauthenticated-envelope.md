+++
status = "open"
severity = "low"
breaks = ["D25"]
harm = "security"
summary = "A forger with no key can spoil a switch's datagrams to an instance of several workers."
when = "Somebody can send UDP to an instance of several workers from a switch's address."
effect = "Bundles that came in pieces are lost and retransmitted, so their packets are late. No forged packet is accepted."
remedy = "Keep the network between nodes private, and filter forged sources."
+++

# unauthenticated-envelope: a forged piece spoils a switch's datagram to an instance

## How it showed
By a reading of the code, and then in the test below. It has not been tried on real processes. The case `forged-fabric` holds in spite of it.

## Cause
A switch joins the bundles for an instance's workers, and cuts the whole into pieces (`crates/node/src/driver/instance_link`). The bundles are sealed, and the pieces are not.
The worker puts pieces together by their source address and a number that counts up, and a later piece overwrites an earlier one. The seal then fails, so nothing forged is accepted, but the true bundle is lost and must be retransmitted.

## Fix
None has been tried. Each piece could be sealed, at the cost of a second tag over the same bytes.

## Tests
- Expected to fail: `a_forged_piece_changes_nothing` in `crates/node/src/driver/instance_link/tests.rs`
