# read-only-disk: after a power loss, one read-only disk keeps the log down, though two disks are good

**Mended.**

## How it showed
The member with that disk resumed, its etcd exited at once, and it resumed again. The member furthest behind waited for it. There was no leader in 60 s.

## Cause
A disk that could be read counted as one that could vote.

## Fix
Before each start a member writes and syncs a file of its own. If it cannot, as on a read-only or a full disk, it says so, tells the others that its disk holds nothing, and
tries again each second. It is not called damaged, whose advice is to empty it.

A member whose etcd cannot start for some other reason, such as a port that is taken, is a member that is down: after a power loss the log waits for it, and `docs/log.md` says how to find it.

## Cost
One sync at each start. Such a disk counts as the one that may be lost, so if another has been rewound at the same time, writes that only it had are gone.

## Tests
- `after_a_power_loss_the_log_returns_without_a_disk_that_is_read_only` in `crates/ferry/tests/log/damage.rs`

On the shipped program the other two resume within a second.
