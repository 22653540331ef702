+++
status = "open"
severity = "high"
breaks = ["D43", "D56", "N19"]
harm = "outage"
summary = "With a table of megabytes and slow links to the log, the first routine snapshot leaves the tier with no leader and no failover."
when = "A snapshot takes about a second to reach the log's members, as 6.7 MB do at 50 Mbit/s. It takes no fault."
effect = "No coordinator leads for good. Traffic goes on, but commands fail, and a dead instance's slots go unserved."
remedy = "Give the coordinators and the log's members links of 1 Gbit/s."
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

## A fix to try
Write a snapshot in small parts beside the other writes, and let the head name it once it is whole. At the least, put off a snapshot that has failed.

## Tests
- Expected to fail: the case `large-table:snapshot` in `tools/promises/cases/large_table.py`
