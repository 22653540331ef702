+++
status = "open"
severity = "low"
breaks = ["D76", "N3", "P62"]
harm = "lost data"
summary = "On your own etcd, one member's old disk can undo a failover, a move or an unconfirmed command, and then nobody leads."
when = "The log is on an etcd of your own. A write is on two members of three. One of them is down, the other returns on an older disk, and no running coordinator can put the write back."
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

## A fix to try
Switches have the later table on their disks, and could offer it as they do after a restore. That has not been tried. The bundled log does not have this bug, since its members catch up before they vote.

## A fix that is not merged
Commit 5a027b9f has each coordinator keep a copy of the log. It is in the history by a merge that changes nothing, since it has not been through all of the races and the seeds.

## Tests
- Expected to fail: the case `own-etcd:old-disk` in `tools/promises/cases/own_etcd.py`
