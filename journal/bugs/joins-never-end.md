+++
status = "open"
severity = "high"
breaks = ["D92", "N19"]
harm = "outage"
summary = "With a table of megabytes, instances that start together on a slow link never become ready."
when = "The tables for all workers that start together take over about five seconds to leave the leader, as three of 6.7 MB do at 30 Mbit/s."
effect = "Those instances never become ready, and the leader takes up to 64 MiB for each of their workers."
remedy = "Start a few instances at a time, and give the coordinators faster links."
mechanism = "Links between nodes"
+++
# joins-never-end: nodes never join if their tables take over about five seconds to arrive

## How it showed
An independent test at 2c715550 started four instances of three workers, with a table of 6.7 MB and a link of 30 Mbit/s from the leader. None was ready after 60 to 90 s, in two runs of two. The leader sent 214 to 321 MB where 77 would do, and grew to 790 MB.
One instance alone, which needs 5.4 s, never became ready in three runs: its workers joined, were fenced, and asked again. All four joined in 8 s at 150 Mbit/s, and in 4 s at 1 Gbit/s.

By arithmetic, 100 workers that start together need those 5.4 s at 1 Gbit/s. In another test, 192 workers with a large table on five cores were fenced as they joined, again and again for 45 s. That was not traced.

## Cause
This is from reading. `Feed::answer_join` in `crates/protocol/src/coordinator/leader/feed.rs` queues another copy of the table each second while the first is on its way. At 64 MiB the connection is closed, and all progress is lost.
A worker is also fenced for its silence while it still waits for its first table, or for a lease behind the copies.

## A fix to try
Keep one table in flight on a connection, and send to a few nodes at a time. Count a newcomer's silence from when it has its table.

## Tests
- Expected to fail: the case `large-table:joins` in `tools/promises/cases/large_table.py`
