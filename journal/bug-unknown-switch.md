# unknown-switch: one partition ends a flow whose packet arrived in time

**Mended.**

## How it showed
In the simulator. An instance and its switches were on one side of a partition. On the other were the coordinators and a switch that joined meanwhile. A reply waited there, and was refused when the partition healed.

## Cause
A worker allowed for a switch that its table lacked only if another switch told it of one.

## Fix
The watermark stays behind the last renewal at which a leader showed the worker's table to be whole. The word of a missed join is deleted, and so is the simulator's excuse for this case.

## Cost
Reasoned. A worker that hears no leader keeps idle flows as it does [for a silent switch](bug-long-wait-remap.md). Their ports come free up to 9 s late, so a nearly full pool refuses sooner. The leader's renewal has a new field.

## Tests
`a_flow_is_kept_for_a_reply_that_waits_at_a_switch_which_nobody_on_its_owners_side_knows_of` in `crates/sim/tests/races/watermark.rs`. That was the first reproduction, and it passes.

## Review
Only read. The audit now excuses a flow that outlives its timeout while any instance is out of touch, which is wider than the rule: only its owner counts.
