+++
status = "mended"
+++

# unlinked-log: a worker goes on writing to a NAT log that has been deleted

## How it showed
An independent test ran `gzip` on the open files. None of the next 200 flows was in any file, and nothing was counted.

## Cause
The writer never checked that its file still had a name, so up to an hour of lines was lost.

## Fix
Before each write it checks that the file still has a name, and is no shorter than it should be. A file that was only moved is written where it is, and is checked when its hour ends. If not, it copies what it can still read into a new file, goes on there, logs an error and counts it. At first it waited for room for that copy, which an independent test showed to stop the log for good on a nearly full disk. It now goes on without the copy. Only such lines, and those that another program has truncated away, are lost, and `ferry who` reports that as a gap.

## Cost
One call of `stat` for each write, on the log's own thread. After `gzip`, the first part of that hour is in two files, which `ferry who` allows for.

## Tests
- `an_open_file_that_is_deleted_or_renamed_is_written_again_whole` in `crates/node/src/nat_log/tests/files.rs`
- `an_open_file_that_is_truncated_loses_no_later_line_and_that_is_counted` in `crates/node/src/nat_log/tests/files.rs`
- `a_deleted_file_that_cannot_be_copied_does_not_stop_the_log` in `crates/node/src/nat_log/open_file.rs`
