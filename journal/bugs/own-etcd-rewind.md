+++
status = "open"
severity = "low"
breaks = ["D75"]
harm = "lost data"
summary = "On an operator's own etcd, a member on an old disk can lose confirmed changes that no running coordinator still has."
when = "A member of an operator's own etcd starts on an old copy of its disk, and makes a quorum with one that lags. Every coordinator that saw the lost changes has restarted too, or they are too many for it to keep."
effect = "Confirmed changes are gone from the log. Traffic goes on, but nothing moves or fails over until a restore, which ends every connection."
remedy = "Use `ferry log-member`. With your own etcd, never put back a disk: remove the member and add it again. After the restore, `ferry history` lists the lost changes of configuration."
+++

# own-etcd-rewind: an unmodified etcd votes on an old disk

## How it showed

A reading of the manual found it, and the tests below show it on three unmodified members.

## Cause

Members A and C confirm a write that B misses. A returns on a disk from before the write, while C is down. A and B elect a leader, and the write is gone.

## Fix

It is mended for as long as a coordinator that saw the writes is running. Each keeps the last 4,096 batches or 8 MiB that it has read or written, and the last snapshot. If it finds the log at an earlier head, of a leader that it has seen,
it makes the missing writes again, each on condition that the head is still the one that it found. So the log only moves forward along its own history, and several coordinators can do this at once.
A head of a leader that it has not seen is left alone, since that one may have been elected after the loss.

Otherwise [the witnesses](../../docs/design/witnesses.md) keep the log from acting, so no slot gets two owners. The restore that follows
[compares the log's configuration with the nodes'](../decisions/restore-comparison.md), and lists each lost change.

## What no client of etcd can prevent

Suppose that every coordinator has restarted. Take a second run, in which the write was never made. A and B hold the same bytes in both runs, and give the same answers to every request. So nothing that is
stored in etcd tells the runs apart, and a client has no say in an election. To confirm a write only once all three members have it would prevent the loss,
but then nothing could fail over while one member is down.

That proves only that the write must also be on some other disk. Coordinators have none, and a switch stores the routing table and a hash of the log, but no operations or planned moves.
To sync each batch on a majority of either would be a second replicated log, which is what `ferry log-member` is. It was not tried.

## Cost

Only on an operator's own etcd: that much memory in each coordinator, and one more copy of each write. It was not measured.

## Tests

- `a_confirmed_write_outlives_one_old_disk` in `crates/ferry/tests/log/stock.rs`
- `a_coordinator_puts_back_a_confirmed_change_that_etcd_has_lost` in `crates/ferry/tests/log/stock.rs`
- `coordinators_that_have_seen_different_amounts_may_write_in_any_order` in `crates/node/src/log/recent.rs`, and those beside it
- `so_does_one_that_has_restarted_since` in `crates/ferry/tests/log/stock.rs`, expected to fail
