+++
status = "mended"
+++

# full-disk-backup: a backup to a full disk leaves a broken file under its name, and a new backup's folder is not synced

## How it showed
`ferry backup` exited with 1, left a part of a file, and blamed the name. By the code, a loss of power could also take a backup that had been called saved.

## Cause
One message served every failure, nothing removed the file, and only the file was synced.

## Fix
The file and then its folder are synced. If either fails, or the write does, the file is removed and the error gives the cause.

## Cost
One more sync.

## Tests
- `a_backup_that_does_not_fit_its_disk_leaves_no_file` in `crates/ferry/tests/log/backups.rs`

It limits the file's size, in place of a full disk. No test shows the sync of the folder, which would take a loss of power.

## Review
Read, and its test was run again and again on a busy machine. A backup that is killed as it writes can still leave a part of a file, which a restore refuses by its digest.
