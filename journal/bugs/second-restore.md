+++
status = "mended"
+++

# second-restore: a second restore gave a range back to a removed tenant

## How it showed

An independent test restored Monday's backup, and then Friday's. The range's new holder then left from the removed tenant's own address, and was listed under its name.

## Cause

Losses were ordered by the table's version, which comes again in each history. The first restore logged the loss under a low version, so the second took it for older than its backup.

## Fix

The restore now [compares the two configurations](../decisions/restore-comparison.md), and that entry has the cost. Versions are compared only within one history, and a restored table remembers the holdings that its configuration lacks.

## Tests

- `a_second_restore_withholds_what_the_first_knew_to_be_lost_and_no_more` in `crates/protocol/tests/rules/restores/comparisons.rs`
- `in_any_history_of_changes_backups_and_restores_a_host_comes_back_only_to_its_last_holder` in `crates/protocol/tests/rules/restores/comparisons.rs`
