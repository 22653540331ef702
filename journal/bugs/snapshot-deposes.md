+++
status = "mended"
mechanism = "The log and its witnesses"
+++
# snapshot-deposes: a large snapshot on slow links takes the log down, and it stays down

## How it showed
An independent test at 2c715550 ran a tier of 16,000 tenants, whose table has 6.7 MB, with links of 50 Mbit/s to and between the log's members. It worked until 1,024 batches made a snapshot due.
`ferry status` then exited with 3. An instance that died had no successor after 30 s, and half of all new connections failed. That was three runs of three, one of four at 100 Mbit/s, and none of two at 1 Gbit/s.
Once, on two cores that it shared with other tiers, a tier of that size was not founded within 45 s. That was not traced.

## Cause
This is from reading. `Replica::write` in `crates/protocol/src/coordinator/log/mod.rs` puts the whole snapshot into the write that also shows that the leader is alive. That write outlasts etcd's election timeout of 300 ms, and the 700 ms after which a follower takes over.
Each new leader finds the snapshot still due. A slow disk may do the same, which was not tried.

## Fix
From format 10 on, a batch or a snapshot of over 64 KiB is compressed, and stored in parts of that size. A task of its own stores a snapshot's parts beside the leader's writes, and one small write then puts it in the place of the batches that it covers.
Only single requests to etcd have a time limit, so a value that keeps arriving is never given up. [The decision](../decisions/large-values.md) has the options.

## Cost
A batch of over 64 KiB takes at least two commits. While format 9 is active, each value is still one request, since the last release must be able to read it.

## Tests
- `large_values_are_stored_in_small_parts_which_the_next_snapshot_takes_away` in `crates/ferry/tests/log/parts.rs`
- `a_log_that_the_last_release_may_read_has_no_parts` in `crates/ferry/tests/log/parts.rs`
- The case `large-table:snapshot` in `tools/promises/cases/large_table.py`
