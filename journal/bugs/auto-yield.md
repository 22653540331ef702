+++
status = "open"
severity = "low"
breaks = ["D64"]
harm = "refusal"
summary = "Restarts can keep the autoscaler yielding to an old command."
when = "After a command, the tier begins operations of its own less than a minute apart."
effect = "The tier does not grow, and may refuse connections beside idle spares."
remedy = "Scale by hand."
+++

# auto-yield: restarts keep the autoscaler yielding to an old command

## How it showed
An independent test ran one `ferry rebalance`, and then restarted an instance every 45 s. The autoscaler still yielded after 140 s, and 2,115 of 10,000 connections were refused.

## Cause
`leader/autoscale/mod.rs` times the yield from the last operation of any kind.

## Fix
None was tried. It should count only an operator's operations.

## Cost
Not known.

## Tests
- `the_tiers_own_operations_do_not_prolong_its_yielding` in `crates/sim/tests/races/autoscaling.rs`
