+++
status = "mended"
+++

# prune-after-jump: a clock that jumped ahead deleted the NAT log

## How it showed
An independent test set the clock a year ahead, and `ferry prune --keep 180d` deleted a file that was seconds old.

## Cause
It trusted one reading of the wall clock.

## Fix
A run with a retention period leaves a note, `.pruned`, with the time that it believed and the host's uptime. The next believes no more than twice the uptime that has passed since, and two hours (`node/src/nat_log/retention.rs`). It also believes no later time than the file system gives that note, since on a file server another clock dates the files.

To stop until an operator has looked would have let the disk fill.

The very first run in a folder has no note. A clock that is already wrong then looks exactly like a host that has been off for that long, whose files must be deleted. A folder that several hosts prune is guarded only as far as their uptimes are short.

## Cost
After a host has been off for long, or while its clock stays wrong, old files are deleted at up to three times the usual pace, and not all at once.

## Tests
- `a_clock_that_jumps_ahead_deletes_nothing` in `crates/node/src/nat_log/retention.rs`
