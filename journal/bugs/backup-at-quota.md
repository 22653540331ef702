+++
status = "mended"
+++

# backup-at-quota: no backup could be taken of a full etcd

## How it showed

An independent test filled an operator's own etcd to its quota. It still served reads, but `ferry backup` failed with `database space exceeded`.

## Cause

The backup checked the log's owner with the transaction that coordinators use, which writes the key `owner` if it is missing. A full etcd refuses any transaction that might write.

## Fix

A backup only reads that key. It costs nothing.

## Tests

- `a_backup_writes_nothing_and_so_can_be_taken_of_a_full_database` in `crates/ferry/tests/log/stock.rs`
