# stale-heir: an heir that wakes after it was replaced makes a late switch drop the next heir's packets

**Mended.**

## How it showed
Seed 1000008700076913, at a841be38, lost packets that two switches had accepted. They were cut off for 4.3 s. Meanwhile a slot's owner was fenced, a frozen worker was named its heir and fenced too, and a third inherited.

## Cause
The frozen worker woke, read of its inheritance before its fence, and announced it, with no lease. That word says when the heir began, which was as it woke, and a switch keeps for an heir only what came since ([late-switch-loss](bug-late-switch-loss.md#fix)).
It reached the switches 0.3 to 0.5 ms before the word of the true heir, which had served for 2.9 s. By then they had dropped nearly all of that time's packets.

## Fix
An heir says when it began only if it holds a lease. No later heir can have begun by then, so the time is early enough for all of them. Otherwise it says zero, as each later word does.

## Cost
By reasoning, an heir that takes its slots with no lease is given more of the dead owner's traffic, as in [heir-backlog](bug-heir-backlog.md).

## Tests
In `crates/sim/tests/races/heirs.rs`, `nor_does_one_that_wakes_just_before` fails without the fix. `an_earlier_heir_that_wakes_after_a_switch_has_heard_the_next_costs_no_packet` is the same race a second later, and passes.

## Review
None yet.
