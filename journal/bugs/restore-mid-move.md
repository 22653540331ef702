+++
status = "mended"
+++

# restore-mid-move: a restore undid a logged change that was in the backup

## How it showed
An independent test moved a VIP to backends on a new route while a switch was dead, so that the change waited. It took a backup, changed a quota, and lost the log. After the restore the old backends took 10 of 10 new connections.

## Cause
While a change waits, the nodes' tables keep the old VIPs and routes. The quota made such a table later than the backup, so [the comparison](../decisions/restore-comparison.md) took its old backends for the newer ones.

## Fix
The restore notes who held each resource while the change waited. Where a survivor still has that holder, the backup's counts as the later one.

That alone would also bring back a change that had come into force and been undone. So the survivor must still announce one of the change's routes, if it had any, and must list no later removal of those hosts.

## Cost
A table does not say whether a change waits. One that waited only for a new peer, came into force, and was then undone comes back with the backup's backends: see [restored-undone-change](restored-undone-change.md). `ferry history` still lists the survivor's old values as not restored.

## Tests
- `the_operator_must_choose_if_a_survivor_differs_and_gets_either_configuration_whole` in `crates/protocol/tests/rules/restores/comparisons.rs`. The merging that had this bug has been [deleted](../decisions/restore-confirmation.md).
- `in_any_history_the_survivors_configuration_delivers_and_admits_what_the_lost_tier_did` in `crates/protocol/tests/rules/restores/deliveries.rs`
