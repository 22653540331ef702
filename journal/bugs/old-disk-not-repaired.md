+++
status = "open"
severity = "low"
breaks = ["D76", "N3", "P62"]
harm = "lost data"
summary = "On your own etcd, one member's old disk can undo a failover or a move, if every coordinator has lost its copy too. Then nobody leads."
when = "The log is on an etcd of your own. A write is on two members of three. One of them is down, the other returns on an older disk, and no coordinator has the write in its memory or on its disk."
effect = "The write is lost. If it changed the table, no coordinator leads until the log is restored, which ends every connection."
remedy = "Never start an etcd member from an old disk: remove it and add it anew. Or use the bundled log."
mechanism = "The log and its witnesses"
+++
# old-disk-not-repaired: on an operator's etcd, one old disk can leave the tier with no leader

## How it showed
An independent test at 2c715550 let a move reach two of three unmodified etcd members. One of those was lost, and the other returned on an older disk. The coordinators had restarted, and put nothing back. Nobody led, in two runs of two.

## Cause
An unmodified etcd [votes on an old disk](own-etcd-rewind.md), so the write is gone. Failovers and moves do not wait for the third member. The witnesses rightly keep the shortened log from acting, but they store only its position.
Only a running coordinator that has read the write can put it back. From format 10 on, that includes one which read it in a snapshot, for up to 4,096 batches back.

## Fix
It is mended in part. On an operator's etcd, each coordinator now keeps what it has read in its `--state-dir`, as a snapshot and the batches since. If its first read after a restart finds an earlier state of that copy, it puts the rest back, as it would have had it never stopped.

[The decision](../decisions/unconfirmed-commands.md) had rejected this, since that disk can be put back too. But the copy is used only if the log's digest shows that the log leads to it. So an old copy is like a coordinator that was frozen, which was already safe.

## Cost
A file of the snapshot's size and up to 2 MiB more, and a sync for each batch, on a thread of its own. Nothing waits for it.

## What is left
The write is still lost if no coordinator that comes back has it. That takes the loss of all their disks, or of their power within about a tenth of a second of the write, beside the two faults of etcd.
Switches have the later table on their disks, but not the open moves or the positions that the log has passed, so a log cannot be rebuilt from them as they are. The bundled log does not have this bug, since its members catch up before they vote.

## A fix that is not merged
Commit 5a027b9f has each coordinator keep a copy of the log. It is in the history by a merge that changes nothing, since it has not been through all of the races and the seeds.

## Tests
- `a_coordinator_that_has_restarted_puts_back_what_its_copy_has_unless_the_log_has_gone_another_way` in `crates/protocol/tests/rules/repairs.rs`
- `so_does_one_that_has_restarted_since` in `crates/ferry/tests/log/stock.rs`
- `a_copy_is_read_up_to_its_first_gap_or_damage` in `crates/node/src/coordinator/local_copy.rs`
- The case `own-etcd:old-disk` in `tools/promises/cases/own_etcd.py`
- Expected to fail: the case `own-etcd:old-disk-no-copy` in `tools/promises/cases/own_etcd.py`
