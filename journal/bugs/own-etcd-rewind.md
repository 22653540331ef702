+++
status = "open"
severity = "medium"
breaks = ["D75"]
harm = "lost data"
summary = "On an operator's own etcd, a member that starts on an old disk can lose confirmed changes."
when = "A member of an operator's own etcd starts on an old copy of its disk, and makes a quorum with one that lags."
effect = "Confirmed changes are gone from the log. Traffic goes on, but nothing moves or fails over until a restore, which ends every connection."
remedy = "Use `ferry log-member`. With your own etcd, never put back a disk: remove the member and add it again. After the restore, `ferry history` lists the lost changes of configuration."
+++

# own-etcd-rewind: an unmodified etcd votes on an old disk

## How it showed

A reading of the manual found it, and the test below shows it on three unmodified members.

## Cause

Members A and C confirm a write that B misses. A returns on a disk from before the write, while C is down. A and B elect a leader, and the write is gone.

## What no client can prevent

Take a second run, in which that write was never made. A and B hold the same bytes in both runs, and give the same answers to every request. So nothing that is
stored in etcd tells the runs apart, and a client has no say in an election. To confirm a write only once all three members have it would prevent the loss,
but then nothing could fail over while one member is down.

## What Ferry does

[The witnesses](../../docs/design/witnesses.md) keep such a log from acting, so no slot gets two owners. The restore that follows now
[compares the log's configuration with the nodes'](../decisions/restore-comparison.md). It gives nobody what has changed hands, and lists each lost change.

## An attempt that was undone

In 15d87ea7 each coordinator kept the batches that it had seen. If it found the log at an earlier head, of a term that it knew, it wrote the missing ones again. That passed the test below, and independent tests then broke it twice:

- **It spliced two histories.** A deposed leader put the head back to just what its pending write expected, and that write landed. Another coordinator took the new head for an ancestor, and wrote its later batches on top.
  The log and every later backup then lacked a confirmed change, in silence, which is worse than this bug.
- **One restarted coordinator was enough.** If it reached etcd first and the lost writes had changed no table, it led, and a confirmed drain was gone with no problem shown. That also happens without the attempt, and is still open.

Another attempt must compare the log's batches with its own, and not only the term, and must drop a pending write once it has put anything back.

## Tests

- `a_confirmed_write_outlives_one_old_disk` in `crates/ferry/tests/log/stock.rs`, expected to fail
