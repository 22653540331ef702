+++
status = "mended"
+++

# restored-range: a restore could give a range back to its former holder

## How it showed

A reading of the code found it.

## Cause

A restore brought back the backup's routes, and served them by itself. Only a surviving node could say that a range had changed hands since. If none survived, the new holder passed
for the old one: the NAT log named the wrong customer, and answers went to the old `mac`.

## Fix

A restored tier serves nothing until the operator [confirms its configuration](../decisions/restore-confirmation.md).

No system could do without that word. Take two runs with the same backup. In one nothing changes afterwards, and in the other a range goes to a new holder behind the same next hop.
If the log, every process and every switch's disk are then lost, the restored tier starts from the same bytes in both. So it must serve the range in both, or ask in both.

## Tests

- `a_restore_that_hears_no_survivor_gives_no_range_back_by_itself` in `crates/sim/tests/races/confirmations.rs`
- `a_backup_of_any_format_must_be_confirmed_and_no_older_build_can_lead_its_tier` in `crates/protocol/tests/rules/restores/comparisons.rs`
- `a_restore_that_no_node_has_outlived_is_compared_with_the_tables_on_the_switches_disks` in `crates/sim/tests/races/confirmations.rs`
