+++
status = "mended"
+++

# blind-leader: a leader that hears no instance stays in office

## How it showed
An independent test cut the leader off from the instances alone. Nobody took over in 300 s, though both followers reached everything.

## Cause
A leader gives way only if it misses the switches.

## Fix
The log's head also says whether the leader misses most instances, or several that are most of those which serve. A follower takes over once it has heard them and the switches for 2 s while the head says so.
That is a field of its own, since a leader that misses the switches must still give way when every coordinator misses the instances.

A second independent test restarted all the instances during such a cut, and none could join for 70 s. The followers heard only requests to join, and so missed the instances too.
Such a request now counts as hearing its instance. In a tier that lists no instance, a coordinator misses them unless it hears one ask.

## Cost
One election, about 3 s into such a cut. The field is new in format 8, so a tier has this fix once its upgrade is finalized. A leader that misses only a few instances stays, and cannot empty those.

## Tests
- `a_leader_that_hears_no_instance_gives_way_to_a_follower_that_does` in `crates/sim/tests/races/outages.rs`
- `so_it_does_if_the_instances_have_all_restarted` in `crates/sim/tests/races/outages.rs`
