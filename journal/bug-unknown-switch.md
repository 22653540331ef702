# unknown-switch: one partition ends a flow whose packet arrived in time

**Mended.**

## How it showed
In the simulator. An instance and its switches were on one side of a partition. On the other were the coordinators and a switch that joined meanwhile. A reply waited there, and was refused when the partition healed.

## Cause
A worker allowed for a switch that its table lacked only if another switch told it of one.

## Fix
The watermark stays behind the last renewal at which a leader showed the worker's table to be whole. The simulator's excuse for this case is deleted.

Since [kept-udp](bug-kept-udp.md) the switches can show that too, because a switch that none of them knows of takes no packet.

## Cost
A worker that has heard no leader since the switches changed keeps idle flows as it does [for a silent switch](bug-kept-udp.md). The leader's renewal has a new field.

## Tests
`a_switch_which_nobody_on_the_owners_side_knows_of_takes_no_packet_until_one_does` in `crates/sim/tests/races/watermark.rs`. That is the first reproduction, in which the new switch now waits.

## Review
Only read. The audit now excuses a flow that outlives its timeout while any instance is out of touch as a switch comes or goes, which is wider than the rule: only its owner counts.
