+++
status = "mended"
+++

# regained-range: a restore took a range that its tenant had again

## How it showed

An independent test removed a route after the backup, and added it again. After the restore it was missing.

## Cause

Survivors reported every loss, even of hosts that the tenant had regained.

## Fix

The restore now [compares the two configurations](../decisions/restore-comparison.md), and that entry has the cost.

## Tests

- `a_range_that_was_lost_and_regained_needs_no_choice` in `crates/protocol/tests/rules/restores/comparisons.rs`
