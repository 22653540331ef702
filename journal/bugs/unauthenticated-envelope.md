+++
status = "mended"
+++

# unauthenticated-envelope: a forged piece spoils a switch's datagram to an instance

## How it showed
By a reading of the code, and then in the test below. It has not been tried on real processes. The case `forged-fabric` holds in spite of it.

## Cause
A switch joins the bundles for an instance's workers, and cuts the whole into pieces (`crates/node/src/driver/instance_link`). The bundles are sealed, and the pieces are not.
The worker puts pieces together by their source address and a number, and a later piece overwrites an earlier one. The seal then fails, so nothing forged is accepted, but the true bundle is lost and must be retransmitted.

## Fix
From format 8 on, the switch seals each piece for the worker that puts them together. Those seals have keys and replay windows of their own, so that pieces do not make the bundles in them look old.
Pieces with no seal, which a switch sends until it hears of format 8, are put together apart. So they can neither change a sealed datagram nor push it out.

A random number in each datagram, which was the first attempt, stopped only a forger who could not read the fabric.

## Cost
A datagram that must be cut has 32 more bytes in each piece, and one more pass of GMAC at each end. That was not timed. One that fits the MTU is sent as before.

## Tests
- `nor_does_one_whose_forger_has_seen_the_first` in `crates/node/src/driver/instance_link/tests.rs`
- Its test of format 7 went when [no node worked in that any more](../decisions/leaving-format-7.md).
