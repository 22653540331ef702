+++
status = "mended"
+++

# refused-backup-writes: a refused backup stopped compaction

## How it showed

An independent test ran `ferry backup` without `--log-prefix`. It was refused, and from then on Ferry no longer compacted the cluster, which would have filled in about eight weeks.

## Cause

The backup wrote the key `owner` under the wrong prefix, as in [backup-at-quota](backup-at-quota.md). The coordinators took it for another user's key.

## Fix

A backup only reads that key. It costs nothing. A key that an earlier build left must be deleted with `etcdctl del owner`.

## Tests

- `a_backup_writes_nothing_and_so_can_be_taken_of_a_full_database` in `crates/ferry/tests/log/stock.rs`
