+++
status = "mended"
+++

# partition-remap: a worker gave up on a switch that stayed ready across a partition

## Cause
Let the leader, one switch and worker B be on one side, and most switches and worker A on the other. Each side sees just what it would if the other had died, so each kept its switches ready, and each
[gave up on the other's](../../docs/design/nat.md#a-silent-switch). The router therefore never left a switch that a worker had given up on, and a shortage of ports remapped the flows that entered there.

It was filed for A's flows only. B's were remapped in the same way.

## Fix
Another side can be serving only if some slot's owner is missing, and the leader or a majority of the voters is missing too. While both hold, the router's hold time does not run.
If the leader's side has no owner at all, nothing on A's side shows that. So a leader that misses most voters makes the switches unready that reach no owner. They could deliver nothing anyway.

Two wider rules were rejected by reasoning:

| rule | cost |
| --- | --- |
| A worker gives up only while it hears a leader. | One dead switch in an outage of the log stops new UDP. And it does nothing for B. |
| A switch that misses any worker is unready unless the leader hears most voters. | The death of most switches and one instance takes the whole tier down. |

## Cost
If a switch and a serving instance are dead while no coordinator leads or most voters are dead, new UDP is refused once the ports run short. That lasts until the instance has been failed over, and for a hold time more.

## Tests
- `nor_in_a_partition_with_the_leader_on_one_side_and_most_switches_on_the_other` in `crates/sim/tests/races/dead_switch.rs`
- `nor_if_both_sides_serve_whichever_has_the_flows_owner` in `crates/sim/tests/races/dead_switch.rs`
- `a_switch_that_dies_with_an_instance_and_the_leader_is_given_up_on` in `crates/sim/tests/races/dead_switch.rs`
