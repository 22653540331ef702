+++
status = "mended"
+++

# table-never-rewritten: a switch whose disk was full once has no saved table until the next change

## How it showed
In an independent test at 2c715550. Twenty seconds after its disk had been cleared, the switch still had no table. After a crash with the log down, it passed none of 100 connections.

## Cause
A table that cannot be written is erased, so that no failover waits for the disk, and that counts as the write. Nothing tried again.

## Fix
The thread that writes tables tries that one again each second, until it succeeds or the next comes. The switch already counts it as written, so nothing else changes. While the disk is still full, only the switch's log says so.

## Tests
- `that_table_is_written_once_the_disk_has_room_again` in `crates/node/src/switch_state.rs`
