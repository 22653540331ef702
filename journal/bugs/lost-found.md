+++
status = "mended"
+++

# lost-found: one unreadable folder stops `ferry prune` and `ferry who`

## How it showed
An independent test gave the log's folder a `lost+found` that only root could read, as any mounted ext4 volume has. Both commands exited with 2, so nothing was ever pruned.

## Cause
The search for files failed at the first folder that it could not read.

## Fix
Such a folder is left out, with a warning unless it is `lost+found`. Whatever is missing for that reason is a gap.

## Cost
None.

## Tests
- `a_folder_that_cannot_be_read_does_not_hide_the_others` in `crates/node/src/nat_log/tests/files.rs`
