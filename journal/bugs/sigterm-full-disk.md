+++
status = "mended"
+++

# sigterm-full-disk: an instance that exits drops its unwritten NAT log in silence

## How it showed
In an independent test the log's volume was full for 6 s, and an instance got SIGTERM meanwhile. About 200 flows had no line in any log, and nothing said so.

## Cause
A worker waited 2 s for its disk, and then dropped its queue.

## Fix
It waits for up to two minutes, having handed over its flows. If entries are still unsaved then, it logs their number, and the instance exits with an error.

## Cost
A restart can take two minutes longer while the disk is full.

## Tests
- `a_worker_that_exits_waits_for_its_disk_or_says_what_it_has_lost` in `crates/node/src/nat_log/tests/files.rs`
