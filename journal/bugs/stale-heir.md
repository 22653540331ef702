+++
status = "mended"
+++

# stale-heir: an heir that wakes after it was replaced makes a late switch drop the next heir's packets

## How it showed
Seed 1000008700076913, at a841be38, lost packets that two switches had accepted. They were cut off for 4.3 s. Meanwhile a slot's owner was fenced, a frozen worker was named its heir and fenced too, and a third inherited.

## Cause
The frozen worker woke, read of its inheritance before its fence, and announced it, with no lease. That word says when the heir began, which was as it woke, and a switch keeps for an heir only what came since ([late-switch-loss](late-switch-loss.md#fix)).
It reached the switches 0.3 to 0.5 ms before the word of the true heir, which had served for 2.9 s. By then they had dropped nearly all of that time's packets.

## Fix
An heir says when it began only if it holds a lease. No later heir can have begun by then, so the time is early enough for all of them. Otherwise it says zero, as each later word does.
Likewise a switch dates an inheritance only by requests that hold a lease.

## Cost
By reasoning, an heir that takes its slots with no lease is given more of the dead owner's traffic, as in [heir-backlog](heir-backlog.md).

## Tests
In `crates/sim/tests/races/successors.rs`, `nor_does_one_that_wakes_just_before` fails without the fix. `an_earlier_successor_that_wakes_after_a_switch_has_heard_the_next_costs_no_packet` is the same race a second later, and passes.

So does `an_earlier_successor_that_is_late_to_learn_costs_no_packet_if_it_asks_for_a_lease_first`. Its control, `an_earlier_successor_that_is_late_to_learn_costs_no_packet_if_its_requests_go_unheard`, passes.

## Review
A second reader reran seed 1000008700076913, which passes, and found a way to the same loss that the first fix left open.
A request for a lease dated an inheritance too (`note_inheritance` in `switch/mod.rs`), with a lease or without, and the switch takes the later of the two times. So a replaced heir that asks before it has read of its inheritance still gave too late a time.
A scripted race shows the loss, and none if the switch does not hear those requests. The reader proposed the second half of the fix, and nobody has attacked that.

The rest was only read. The first word of an heir with a lease is not too late: the lease and the time go by one reading of the clock, and no later heir begins while that lease holds.
Zero only adds to what is passed on, in the same order, and only packets that were never sent. It is what a switch already uses when the word is lost.
