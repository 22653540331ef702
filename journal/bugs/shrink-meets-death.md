+++
status = "open"
severity = "low"
breaks = []
harm = "delay"
summary = "The scenario `autoscaler` can fail `make test`, if a shrink is under way at the moment when it kills an instance."
when = "The tier grows to five instances and not four, so that it shrinks again at about 6 s, when the hot slot's owner is killed."
effect = "The runner says that the shrink left the load uneven. No packet was harmed in the one run that showed it."
remedy = "None is needed."
mechanism = "Sizing and the planner"
+++

# shrink-meets-death: the runner calls a shrink uneven when the hot slot's owner dies during it

## How it showed
`a_tier_that_sizes_itself_keeps_every_promise` failed in a run of `make test` at 2f946ca2. The shrink began at 5.970 s and ended at 6.069 s, and instance 0 was killed at 6.001 s. The busiest had "at least 1.28 times the mean".
In nine runs each of the release builds of that commit and of 2c715550, the tier never grew to five. Two and one of those failed the 50 ms instead, with six tiers running at once.

## Cause
By reading, `packets_by_slot` in `crates/lab/src/judge/operations.rs` takes each slot's load from the packets that were delivered. The dead owner delivered none, so the slot that had a worker to itself no longer looks hot.
That has not been confirmed, and nor has why the tier grew to five.

## A fix to try
Take a slot's load from the packets that were offered.

## Tests
None. It depends on the timing of real processes.
