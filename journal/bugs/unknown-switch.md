+++
status = "mended"
+++

# unknown-switch: one partition ends a flow whose packet arrived in time

## How it showed
In the simulator. An instance and its switches were on one side of a partition. On the other were the coordinators and a switch that joined meanwhile. A reply waited there, and was refused when the partition healed.

## Cause
A worker allowed for a switch that its table lacked only if another switch told it of one.

## Fix
The watermark stays behind the last renewal at which a leader showed the worker's table to be whole. The simulator's excuse for this case is deleted.

Since [kept-udp](kept-udp.md) the switches can show that too, because a switch that none of them knows of takes no packet.

## Cost
A worker that had heard no leader since the switches changed kept idle flows, until [the switches sent their rosters](kept-udp.md). The leader's renewal has a new field.

## Tests
`a_switch_which_nobody_on_the_owners_side_knows_of_takes_no_packet_until_one_does` in `crates/sim/tests/races/watermark.rs`. That is the first reproduction, in which the new switch now waits.

## Review
The first reproduction used to assert that the new switch took the reply, and that it passed. It now asserts that the switch takes nothing, which is as strict about a wrong answer, but accepts that the reply is lost at a switch that is not ready.
It fails without the wait. `a_flow_is_kept_for_a_reply_at_a_new_switch_of_which_only_one_other_knows` keeps the old assertions for a switch that is ready, and fails if switches keep quiet about a newcomer.

The audit now excuses a flow that outlives its timeout while any instance is out of touch as a switch comes or goes, which is wider than the rule: only its owner counts.
