+++
status = "mended"
+++

# auto-unheard: the autoscaler goes by the old load of an instance that it does not hear

## How it showed
An independent test cut one of two serving instances off from the coordinators for 45 s. The other became 98% full, no operation began, and 748 of 10,000 connections were refused.

## Cause
`leader/autoscale/reading.rs` adds the last load that the unheard instance reported, so the mean stays low.

## Fix
Flows are hashed evenly over the slots. So the unheard slots count with at least the mean load of those that are heard, leaving out the busy time of hot slots.

## Cost
If the unheard instance really has less load than the others, the tier may grow further than it needs to, up to `max`. The unheard instance itself gets no relief until it is heard, so that scene still had 284 refusals: see [unheard-source](unheard-source.md).

## Tests
- `it_grows_while_one_instance_is_not_heard` in `crates/sim/tests/races/autoscaling.rs`
