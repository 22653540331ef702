+++
status = "mended"
+++

# looped-database: one wrong bit hung the inspection of a disk

## How it showed

An independent test turned single bits in a database's pages. Two of 404 left the member neither running nor exiting.

## Cause

A branch page pointed at itself, and bbolt's cursor followed it for ever.

## Fix

`tools/etcd/pages.go` walks the pages first, and calls the disk damaged if it reaches one twice. A deadline was the other option, but it would call a slow disk damaged.
The inspection now reads the whole database into memory, which is some tens of megabytes.

## Tests

- `the_log_returns_with_a_database_that_is_empty_or_has_a_loop` in `crates/ferry/tests/log/damage.rs`
