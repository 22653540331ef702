+++
status = "mended"
+++

# nat-log-sync: the NAT log repeats a failed sync as if that saved the data

## How it showed
By a reading of the code. The test imitates the kernel's behaviour; no failing device was used.

## Cause
Linux reports a failed writeback once, and marks the pages clean. The writer had already dropped its lines, and took the next sync's success to mean that they were saved.

## Fix
Lines stay in memory until a sync has succeeded, and are written again after one that failed.

## Cost
A second of lines in memory, for each worker.

## Tests
- `what_a_failed_sync_did_not_save_is_written_again` in `crates/node/src/nat_log/tests/files.rs`
