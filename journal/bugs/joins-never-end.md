+++
status = "mended"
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

## Fix
A coordinator sends large messages to eight connections at a time, from one shared copy, and only as fast as the link takes them (`crates/node/src/streams/large.rs`). While a table is on its way, and for a second after, another for the same connection is dropped.
A table that still waits for its turn is replaced by the newer one.

A worker that has no flows and has never reported is not fenced for as long as it goes on asking to join.

## Cost
Messages behind a large one wait for its turn, as they waited for its bytes before. A node that needs a second large table gets it up to two seconds later.
A worker that takes over 2.2 s to install its table, on cores that are far too busy, is still fenced, and asks again.

## Tests
- `requests_for_a_table_that_is_on_its_way_draw_no_more_copies` in `crates/node/src/streams/large/tests.rs`
- `a_node_that_dies_gives_up_its_turn` in `crates/node/src/streams/large/tests.rs`
- `a_worker_is_not_fenced_while_it_waits_for_its_first_table` in `crates/protocol/tests/rules/coordinator/joins.rs`
- The case `large-table:joins` in `tools/promises/cases/large_table.py`
