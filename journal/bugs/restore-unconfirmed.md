+++
status = "mended"
+++

# restore-unconfirmed: one old disk could undo a restore that had succeeded

## How it showed

An independent test restored a backup to an operator's own etcd while a member was down. The command exited with 0. One member then started on an old disk, and the log was empty again.

## Cause

The API holds back its answers until enough members have a change. `ferry restore` writes to etcd itself, and did not.

## Fix

It makes the same check. The message also used to advise a plain `ferry confirm`, which would have answered the restore's own question unseen. It now says to look at the dry run first.

## Cost

With a member down, the restore takes effect but exits with 3.

## Tests

- `a_restore_that_one_old_disk_could_undo_is_unconfirmed` in `crates/ferry/tests/log/stock.rs`
