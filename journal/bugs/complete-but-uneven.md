+++
status = "mended"
+++

# complete-but-uneven: a scale was called complete with an instance nearly empty, after a switch had stalled

## How it showed
In [an independent check](../runs/check-of-long-turns.md), Linux clients ran through 26 switches while the tier grew from three instances to six. The switch that carried a next hop's answers to pings was frozen for a second.
Six of 20 scales ended as `complete` with the load uneven. ad4df48b does the same. The same probe, `probes/frozen2.py` of bafc9a01, later left one instance 65 slots where the others had 397.

## Cause
A worker that gets no answers reports the next hop as silent, and the workers do not all hear it again at the same moment. In between, the next hop seems to ignore the later ones. A plan gives such an instance no more slots,
and shares the rest among the others. Since it had some already, six instances served, and the operation ended. Nothing evens the load afterwards, unless the tier has `[autoscale]`.

This was found by reading, and the race below shows that path. The real runs were not traced step by step.

## Fix
The rule of [complete-with-dead-instance](complete-with-dead-instance.md) now covers next hops too. An operation does not end while an instance lacks its share and has lost a next hop within the last two leases. It plans again meanwhile.

The probe then ended four scales of four evenly, two of them after aborted moves. Without the fix one of four was uneven, so that is weak evidence.

## Cost
If a firewall begins to ignore an instance in the middle of an operation, that operation is reported as complete up to four seconds later. A stall that lasts longer than that is [stalled-scale-uneven](stalled-scale-uneven.md).

## Tests
`a_scale_waits_only_a_while_for_an_instance_that_has_lost_a_next_hop` in `crates/sim/tests/races/size/destinations.rs` fails without the fix.
`a_scale_ends_evenly_though_a_next_hop_answers_nobody_for_a_second` beside it passes either way, so the simulator has not reproduced the real runs' timing.
