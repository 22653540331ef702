+++
status = "mended"
+++

# auto-yield: restarts keep the autoscaler yielding to an old command

## How it showed
An independent test ran one `ferry rebalance`, and then restarted an instance every 45 s. The autoscaler still yielded after 140 s, and 2,115 of 10,000 connections were refused.

## Cause
`leader/autoscale/mod.rs` times the yield from the last operation of any kind.

## Fix
It is timed from the last operation that an operator began or cancelled, or from the last change of the wanted size.

## Cost
None.

## Tests
- `the_tiers_own_operations_do_not_prolong_its_yielding` in `crates/sim/tests/races/autoscaling.rs`
