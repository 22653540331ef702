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

## Cost
Flows that such a worker is given are kept as long as their source would have kept them.

## Tests
- `a_worker_that_starts_beside_a_dead_switch_keeps_the_flows_that_its_source_has_kept_for_that` in `crates/sim/tests/races/lost_packets.rs`
