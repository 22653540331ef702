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

- `the_operator_must_choose_if_a_survivor_differs_and_gets_either_configuration_whole` in `crates/protocol/tests/rules/restores/comparisons.rs`. The merging that had this bug has been [deleted](../decisions/restore-confirmation.md).
