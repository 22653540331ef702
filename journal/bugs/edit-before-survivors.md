+++
status = "mended"
+++

# edit-before-survivors: a comparison undid changes that were confirmed after the restore

## How it showed

An independent test of [the comparison](../decisions/restore-comparison.md) added a route and replaced backends after a restore, while the survivors were cut off. Once they were heard, both changes were undone. No release had this.

## Cause

The comparison took the whole configuration for the backup's, except for new tenants.

## Fix

Until the slots are dealt out, the log keeps a digest of each of the backup's holdings, at 9 bytes each. Any other holding is the operator's, and stays.

## Tests

- `a_change_that_is_made_before_the_confirmation_stays_with_the_backup` in `crates/protocol/tests/rules/restores/comparisons.rs`
