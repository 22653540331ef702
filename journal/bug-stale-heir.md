# stale-heir: an heir that wakes after it was replaced makes a late switch drop the next heir's packets

**Open.**

## How it showed
Seed 1000008700076913, at a841be38, lost packets that two switches had accepted. They were cut off for 4.3 s. Meanwhile a slot's owner was fenced, a frozen worker was named its heir and fenced too, and a third inherited.

## Cause
The frozen worker woke, read of its inheritance before its fence, and announced it, with no lease. That word says when the heir began, which was as it woke, and a switch keeps for an heir only what came since ([late-switch-loss](bug-late-switch-loss.md#fix)).
It reached the switches 0.3 to 0.5 ms before the word of the true heir, which had served for 2.9 s. By then they had dropped nearly all of that time's packets.

## Fix
None has been tried. A worker with no lease could announce no time of beginning, or a switch could keep those packets until that heir has shown a lease.

## Cost
None, as nothing has changed.

## Tests
In `crates/sim/tests/races/heirs.rs`, `nor_does_one_that_wakes_just_before` is expected to fail. `an_earlier_heir_that_wakes_after_a_switch_has_heard_the_next_costs_no_packet` is the same race a second later, and passes.

## Known issue
If an instance is frozen as it is named a dead one's heir, and wakes after it has been replaced in turn, a switch that has been cut off all that time can hear it before the present owner. That switch then drops most of the packets that it has kept for those slots, though some are of the present owner's live flows. No flow ends.

## Review
None yet.
