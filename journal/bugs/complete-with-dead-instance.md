+++
status = "mended"
+++

# complete-with-dead-instance: a scale was called complete though one of its instances had died

## How it showed
The fault matrix's `destination-kill-released` failed on a busy host: after a scale to two, one instance had 1.6 times the mean. With short stalls injected, 10 runs of 12 failed so. The stalls only made sure that moves were still to come when the destination died.

## Cause
It came with the fix of [unheard-destination](unheard-destination.md), and was never released. After a second the leader no longer heard the dead instance, and made a plan that left it its few slots and gave the rest to the other.
That plan was done before the fence, so the operation was complete, with a dead instance as one of the two.

## Fix
An operation does not end while one of its instances lacks its share and has just fallen silent. It plans again until that instance is heard and has its share, or is fenced and replaced, or has been silent for two and a half leases. By then a dead one would have been fenced.
Six runs with the same stalls were all balanced.

## Cost
If an instance is cut off from the coordinators alone, an operation may be reported as complete up to four seconds later. Its moves are not delayed.

## Tests
`a_shrink_is_not_complete_while_it_counts_an_instance_that_has_just_died` in `crates/sim/tests/races/size/destinations.rs`.
