+++
status = "mended"
+++

# restored-undone-change: a change that waited only for a new peer, and was undone, comes back in a restore

## How it showed
A reading of the code found it, as a cost of the fix for [restore-mid-move](restore-mid-move.md). It has not been run with real processes.

## Cause
A table does not say whether a change waits. The restore tells a waiting change from an undone one by the routes that the survivor still announces. A change with no new route leaves no such sign, so it always counts as waiting.

## Fix
The table notes the version in which a change last ceased to wait, because it came into force or was called off. If that is later than the backup, the survivor's table is taken as it is.

Format 7 has no such note: see [unmended-in-format-7](unmended-in-format-7.md).

## Cost
One more version of the table for each change that takes two steps.

## Tests
- `the_operator_must_choose_if_a_survivor_differs_and_gets_either_configuration_whole` in `crates/protocol/tests/rules/restores/comparisons.rs`. The merging that had this bug has been [deleted](../decisions/restore-confirmation.md).
