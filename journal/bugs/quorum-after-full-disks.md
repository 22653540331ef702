+++
status = "mended"
mechanism = "The log and its witnesses"
+++
# quorum-after-full-disks: the log is slow to return after all its disks were full

## How it showed
In an independent test at 2c715550, all three members' disks were filled and then cleared. The log had no quorum for about 30 s more, three times.

## Cause
A member that copies the log counts as running, so the others do not start without it. Its copy had 30 s in all, and waited them out if the source had stopped meanwhile. The write that comes before a copy can be what stops a source whose disk is full.

## Fix
Each step of a copy, and each piece of its download, now has three seconds (`tools/etcd/copy.go`). The whole has no limit, so a large database also arrives over a slow link.

## Cost
A source that stands still for three seconds amid a copy makes it begin again.

## Tests
- `a_copy_whose_source_has_stopped_does_not_keep_the_log_down` in `crates/ferry/tests/log/disks.rs`, which kills the sources and fills no disk
