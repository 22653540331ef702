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

## What has not been tried

A coordinator that ran throughout still has the lost state in memory. It could write that back as a snapshot, if the log's head is one that it has passed
through, and no connection would end. It would have to be sure that no other coordinator has more, and that nobody has led the rewound log meanwhile.

## Tests

- `a_confirmed_write_outlives_one_old_disk` in `crates/ferry/tests/log/stock.rs`, expected to fail
