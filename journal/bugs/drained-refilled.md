+++
status = "mended"
+++

# drained-refilled: a restore filled a drained instance

## How it showed

An independent test drained an instance, took a backup and restored it. The same process got half of the slots.

## Cause

The restore did not carry the list of cordoned instances over.

## Fix

It does now, at no cost. A drain after the backup is lost with the log, like any other operation.

## Tests

- `an_instance_that_was_drained_before_the_backup_stays_cordoned` in `crates/protocol/tests/rules/restores.rs`
