+++
status = "mended"
+++

# late-spare: a new worker took a dead switch's silence to be shorter than it was

## How it showed
In an independent test a switch was dead for 24 s. The only instance stood still for 3 s meanwhile, and then gave half of its slots to one that had just started. All 94 moved DNS sockets got other ports with no error.

## Cause
The destination dated the loss by the offer, which says when the switch may last have been ready. A source that has heard no switch for a while sets that to the present.

## Fix
A switch that has been silent since a worker started may have lost packets at any time before. That earlier time counts as a short loss.

Seed 1000000367 then showed the like with a switch that had just come back. The new worker heard it at once, and was given slots before their source had heard it. So the time before a switch's present life counts too, unless that is one of the tier's first.

## Cost
Flows that such a worker is given are kept as long as their source would have kept them.

## Tests
- `a_new_worker_takes_the_time_before_a_switchs_present_life_for_a_loss` in `crates/protocol/src/age/continuity.rs`
- `a_worker_that_starts_beside_a_dead_switch_keeps_the_flows_that_its_source_has_kept_for_that` in `crates/sim/tests/races/lost_packets.rs`
