# stale-plan: a scale just after a burst of new flows ends out of balance

**Open.**

## How it showed

A scale at the instant that traffic began was `complete` with 1.34 times the mean of flows on one instance, and once with 2.5 times. One for which there was no room was admitted.

## Cause

An operation is planned once, from the workers' last reports of their slots, which are up to half a second old. The race below shows that this is enough; the two runs were not traced.

## Fix

None was tried. An operation could wait for reports that were made after it began, and plan again before it is complete, at the price of half a second each time.

## Cost

None.

## Tests

Expected to fail:

- `a_scale_just_after_a_burst_of_new_flows_ends_in_balance` in `crates/sim/tests/races/moves.rs`

## Known issue

A scale or a drain that begins within a second of a burst of new connections goes by the figures from before it, so it may end out of balance, or be admitted though there is no room. No connection is harmed. Run `ferry rebalance` afterwards.

## Review

Only read. Its race fails as this says.
