+++
status = "mended"
+++

# revoked-is-filled: a revoked instance is filled again, and the rotation then cuts it off

## How it showed
In an independent test `ferry scale` ran between two steps of a revocation. The remaining steps exited with 0, and 98 of 300 connections ended.

## Cause
The check that a revoked node carries no traffic ran only once, as the revocation began.

## Fix
The check runs just before each step, until the node is cut off. `--force` is remembered in `authority.json`, and `ferry keys rotate` takes it too.

An instance that is filled after step 2 has been written is [revoked-filled-late](revoked-filled-late.md).

## Cost
A rotation can stop midway and ask for a drain.

## Tests
- `a_revoked_instance_that_has_been_filled_again_is_not_cut_off_without_force` in `crates/ferry/tests/commands/watching/keys.rs`
