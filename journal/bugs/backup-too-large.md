+++
status = "mended"
mechanism = "Backups and restores"
+++
# backup-too-large: a backup succeeds, and cannot be restored to the same etcd

## How it showed
An independent test at 2c715550 added 6,000 tenants to a tier on an etcd with default settings. `ferry backup` exited with 0 and the status had no problem, but `ferry restore` failed, in two runs of two. With `--max-request-bytes=33554432` it succeeded.

## Cause
A snapshot is one request to etcd, whose default limit is 1.5 MiB. A larger one is left out, with a warning in the leader's own output alone, so the log also grows without bound. A restore writes the whole state as one snapshot.

## Fix
A restore stores its snapshot [in parts](snapshot-deposes.md), as the leader does. No request has much over 128 KiB, so etcd's default limit is enough for any tier.

## Cost
A backup of format 9 is restored in that format, and so still in one request. A restore that is interrupted leaves its parts in etcd until the next restore or snapshot passes them.

## Tests
- `a_tier_that_outgrows_the_default_limit_on_a_request_is_changed_saved_and_restored` in `crates/ferry/tests/log/stock.rs`
- The case `own-etcd:large-backup` in `tools/promises/cases/own_etcd.py`
