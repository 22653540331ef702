+++
status = "open"
severity = "low"
breaks = ["D25"]
harm = "security"
summary = "A forger with no key, who can read the fabric, can spoil a switch's datagrams to an instance of several workers."
when = "Somebody can send UDP to an instance of several workers from a switch's address, and either reads that switch's datagrams or gets over a hundred of their own between two of them."
effect = "Bundles that came in pieces are lost and retransmitted, so their packets are late. No forged packet is accepted."
remedy = "Keep the network between nodes private, and filter forged sources."
+++

# unauthenticated-envelope: a forged piece spoils a switch's datagram to an instance

## How it showed
By a reading of the code, and then in the test below. It has not been tried on real processes. The case `forged-fabric` holds in spite of it.

## Cause
A switch joins the bundles for an instance's workers, and cuts the whole into pieces (`crates/node/src/driver/instance_link`). The bundles are sealed, and the pieces are not.
The worker puts pieces together by their source address and a number, and a later piece overwrites an earlier one. The seal then fails, so nothing forged is accepted, but the true bundle is lost and must be retransmitted.

## Fix
It is mended in part. The number used to count up, and is now random, so a forger must see one piece and have its own arrive before the last. The format is the same, and the cost is one random number for each datagram.
A blind forger can still push a partial datagram out of the 8 MiB for reassembly, with about 128 pieces between two that were sent back to back (reasoned).

Each piece could be sealed, at the cost of a new kind of datagram and a second tag over the same bytes. That was not tried.

## Tests
- `a_forged_piece_changes_nothing` in `crates/node/src/driver/instance_link/tests.rs`
- Expected to fail: `nor_does_one_whose_forger_has_seen_the_first` in `crates/node/src/driver/instance_link/tests.rs`
