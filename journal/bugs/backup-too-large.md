+++
status = "open"
severity = "medium"
breaks = ["D78"]
harm = "outage"
summary = "On an etcd with default settings, a large tier's log grows without bound, and its backup cannot be restored."
when = "The log is on an etcd of your own with the default limit on a request, and the tier's state outgrows 1.5 MiB, as with a few thousand tenants."
effect = "No snapshot is stored, so the log grows. A backup succeeds, but a restore fails until the limit is raised. The status does not warn."
remedy = "Give every member `--max-request-bytes=33554432`."
mechanism = "Backups and restores"
+++
# backup-too-large: a backup succeeds, and cannot be restored to the same etcd

## How it showed
An independent test at 2c715550 added 6,000 tenants to a tier on an etcd with default settings. `ferry backup` exited with 0 and the status had no problem, but `ferry restore` failed, in two runs of two. With `--max-request-bytes=33554432` it succeeded.

## Cause
A snapshot is one request to etcd, whose default limit is 1.5 MiB. A larger one is left out, with a warning in the leader's own output alone, so the log also grows without bound. A restore writes the whole state as one snapshot.

## A fix to try
Write a snapshot in parts, and let the head name it once it is whole. That would mend [snapshot-deposes](snapshot-deposes.md) too.

## Tests
- Expected to fail: the case `own-etcd:large-backup` in `tools/promises/cases/own_etcd.py`
