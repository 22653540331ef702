+++
status = "open"
severity = "low"
breaks = ["D39"]
harm = "lost packets"
summary = "Under overload, moving slots can rarely be shed a few packets more than their share."
when = "Slots move while their worker is overloaded. One simulated seed shows it."
effect = "The moving slots lost 17 packets more than equally heavy senders in the worker's other slots would have."
remedy = "Grow the tier before it is overloaded."
+++

# stale-weights: a switch sheds by counts that are out of date

## How it showed
A run of fresh overload seeds found it, in seed 1000001942000063.

## Cause
A switch counts each sender's share of a queue again only once half of the queue is new. The checker finds no bias in this seed if it counts in the same way, so old counts are the likely cause. That was not traced further.

## Fix
None has been tried. To count more often would cost time in an overloaded switch.

## Tests
`the_seed_in_which_a_switch_sheds_by_old_counts_passes` in `crates/sim/tests/seeds.rs` is expected to fail.
