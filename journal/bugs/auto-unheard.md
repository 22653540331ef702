+++
status = "open"
severity = "low"
breaks = ["D63"]
harm = "refusal"
summary = "The autoscaler may not grow while it does not hear an instance that serves."
when = "The load rises while a serving instance is cut off from the coordinators."
effect = "The others fill up, and refuse connections beside idle spares."
remedy = "Scale by hand."
+++

# auto-unheard: the autoscaler goes by the old load of an instance that it does not hear

## How it showed
An independent test cut one of two serving instances off from the coordinators for 45 s. The other became 98% full, no operation began, and 748 of 10,000 connections were refused.

## Cause
`leader/autoscale/reading.rs` adds the last load that the unheard instance reported, so the mean stays low.

## Fix
None was tried. The unheard slots' load could be estimated from the others'.

## Cost
Not known.

## Tests
- `it_grows_while_one_instance_is_not_heard` in `crates/sim/tests/races/autoscaling.rs`
