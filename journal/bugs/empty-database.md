+++
status = "mended"
+++

# empty-database: a database with no bytes kept its member out for good

## How it showed

An independent test emptied one member's `member/snap/db`, as the repair of a file system may. `ferry log-member` exited at each start.
After all three had restarted, the log stayed down with two good disks.

## Cause

bbolt takes an empty file for a new database, and writes to it even when it is open read-only. The inspection took the failed system call for no verdict.

## Fix

An empty file is damage. So is a read that fails with `EIO`, `EUCLEAN` or `EBADMSG`, by which a file system says that it has lost data; no test
makes a disk fail in that way. Other errors, such as a lack of permission or of memory, still stop the member with a message. To call those disks lost would
give up writes that they still have.

## Tests

- `the_log_returns_with_a_database_that_is_empty_or_has_a_loop` in `crates/ferry/tests/log/damage.rs`
