+++
status = "mended"
+++

# etcd-36-with-users: no coordinator led on etcd 3.6.4 with users

## How it showed

An independent test set up etcd 3.6.4 as the manual says. No coordinator led, and `ferry backup` asked for a permission that the user had.

## Cause

Ferry chose a member only by the call `Status`, which that release allows only to root.

## Fix

If that call is denied, any member that answers a read of the head will do. Compaction takes its revision from such a read too.
On such a cluster Ferry cannot tell who leads, so a write may take one more hop. The test puts a proxy that denies the call in front of a stock etcd.

## Tests

- `a_cluster_that_tells_only_root_who_leads_serves_all_the_same` in `crates/ferry/tests/log/stock.rs`
