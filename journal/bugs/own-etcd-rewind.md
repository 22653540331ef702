+++
status = "mended"
+++

# own-etcd-rewind: an unmodified etcd votes on an old disk

## How it showed

A reading of the manual found it, and the tests below show it on three unmodified members.

## Cause

Members A and C confirm a write that B misses. A returns on a disk from before the write, while C is down. A and B elect a leader, and the write is gone.

## Fix

**A command is confirmed only once every quorum has two members that hold it:** all of three, or four of five. After the leader has answered a change, its API reads the head linearizably through each member,
which a member answers only when it has applied all that was committed before. If too few answer, the command ends as `unconfirmed`. [The decision](../decisions/unconfirmed-commands.md) has the options.

What the tier decides by itself does not wait, and neither does the effect of a command. Those writes are put back for as long as a coordinator that has read them is running:

- The log's head has a digest of all its batches, so a reader can tell whether a log is an earlier state of the one that it knows.
- If it is, the coordinator writes its whole state back as a snapshot, in one write. The new head has a term that nobody has led, so no pending write can land on it.
  The election that must follow takes 0.7 s, in which a coordinator that has read further puts back the rest. The log is then in a state that it really had, so this is no worse than a shorter rewind.
- If the log has gone another way, nothing is overwritten. The coordinator logs an error, forgets its state and reads the log afresh. It used to apply the other history's later batches to its own.

Otherwise [the witnesses](../../docs/design/log.md#witnesses) keep the log from acting, so no slot gets two owners.

## What is not put back

An independent test found two cases in which a running coordinator has the lost writes and puts nothing back, because it cannot show that the log is an earlier state of its own.
One was that a coordinator knew no digest from before the last snapshot that it had read. From format 10 on, a snapshot on an operator's etcd has the hashes of its last 4,096 batches, which take 37 KB.
The other is a disk from before format 8 was finalized, which has no digest. Such a disk is from two upgrades ago.

A log that goes back further than the hashes is left alone, since it may have gone another way and taken confirmed commands there. More hashes would crowd a snapshot out of etcd's default request size. No confirmed command depends on the repair.

## What nothing in etcd can show

Let every coordinator that read the write be restarted, or out of reach. Take a second run, in which the write was never made. A and B hold the same bytes in both runs, and so does every coordinator that can reach them.
A client has no say in etcd's election. So nothing that is stored in etcd tells the runs apart, or says what the write was. Only waiting for the third member prevents the loss,
and a failover cannot wait for that.

The witnesses could be made to notice the loss of a command that changed no table, too. That was rejected: they store only a hash, so it would bring nothing back, and the lost drain of a spare would then cost a restore and every connection.

## Cost

While one member of three is down, every command that changes something exits with status 3. Each makes a TLS connection to every member.
Up to 16 bytes in each head, and half a megabyte in each coordinator. The snapshot must fit in one request to etcd, or nothing is put back until the limit is raised.

## An attempt that was undone

In 15d87ea7 each coordinator kept the batches that it had seen. If it found the log at an earlier head, of a term that it knew, it wrote the missing ones again. That passed its own tests, and independent tests then broke it twice:

- **It spliced two histories.** A deposed leader put the head back to just what its pending write expected, and that write landed. Another coordinator took the new head for an ancestor, and wrote its later batches on top.
  The log and every later backup then lacked a confirmed change, in silence, which is worse than this bug.
- **One restarted coordinator was enough.** If it reached etcd first and the lost writes had changed no table, it led, and a confirmed drain was gone with no problem shown.

## Tests

- `a_coordinator_puts_back_a_change_that_etcd_has_lost` in `crates/ferry/tests/log/stock.rs`
- `the_coordinator_that_has_read_furthest_has_the_last_word` in `crates/protocol/tests/rules/repairs.rs`
- `a_lost_change_is_put_back_though_a_restarted_coordinator_already_leads` in `crates/protocol/tests/rules/repairs.rs`
- `a_log_that_has_gone_another_way_is_neither_overwritten_nor_spliced` in `crates/protocol/tests/rules/repairs.rs`
- `a_change_is_confirmed_only_once_no_single_old_disk_can_undo_it` in `crates/ferry/tests/log/stock.rs`
- `a_coordinator_that_has_started_from_a_snapshot_puts_back_what_came_before_that` in `crates/protocol/tests/rules/repairs.rs`
