+++
status = "mended"
+++

# clean-stop-forgets: after a clean stop, a restore gave a range back to its former holder

## How it showed
In an independent test a range changed hands after the backup, and the tier was stopped as the runbook says. After the restore, the new holder's hosts opened flows as the removed tenant, though every switch had its disk.

## Cause
A switch that leaves deleted its table, so that no later process could vote by it. That file was also the only evidence for [the restore's comparison](restored-range.md).

## Fix
It renames the file to `former-table`. The next process offers that to a restored tier, and recovers nothing from it.

## Cost
Room for a second table in the state directory.

## Tests
- `a_switch_that_leaves_keeps_its_table_for_a_restore_and_cannot_recover_from_it` in `crates/node/src/switch_state.rs`
