+++
status = "mended"
+++

# shedding-swamps-switches: an overloaded worker overloaded its switches

## How it showed
An independent test offered one worker half as much again as it could carry, through eight switches on two cores. Packets waited for up to 1.1 s. Most of the missing ones overflowed the switches' sockets, and were not counted as shed.

## Cause
A packet that waits is hashed twice, copied, ranked and counted by itself, which costs several times as much as to pass it. So the switches fell behind, and their sockets of 64 MiB became the queue. Any wait there passed for a stall, and earned grace.

## Fix
A switch measures how long packets lie in its socket, and allows only for the time in which it really stood still. One that is behind sheds late packets before it hashes them, and sheds what a full window has no room for before it copies it.
It tells the worker what a full queue would have told it, so windows, plans and the autoscaler work as before.

These are eight switches on two cores and one worker on a third, by rings, with 400,000 flows of 64-byte packets. Each rate was offered for two seconds, in this order, and the rates are of the second one.
It is one run each, on a host that was busy with other work. The sender could offer no more than about 10 Mpps for long.

| offered, Mpps | 2c715550: came out | longest delay, ms | with the fix: came out | longest delay, ms |
| --- | --- | --- | --- | --- |
| 2.5 | 2.5 | 38 | 2.5 | 100 |
| 5 | 4.1 | 150 | 4.0 | 167 |
| 7.5 | 4.2 | 1,120 | 4.4 | 216 |
| 10 | 2.2 | 2,034 | 4.1 | 215 |
| 11.6 and 9.6 | 2.0 | 1,483 | 4.2 | 175 |
| 10 | 2.3 | 2,056 | 4.5 | 162 |
| 7.5 | 2.4 | 1,505 | 4.4 | 160 |
| 5 | 3.9 | 1,132 | 4.5 | 65 |
| 2.5 | 2.5 | 647 | 2.5 | 63 |

With the fix no socket overflowed, and every missing packet was counted as shed. In another run, a step from 2 to 12 Mpps delayed some packets by 288 ms in its first second, which is still over the bound of 250.

## Cost
A switch that is behind sheds all senders alike, except that others still pass a flood. Its socket did the same before. It keeps that up for two seconds after it was last behind, and so may shed packets that have not waited 50 ms.
Each batch from the edge costs a few more instructions, and each datagram one comparison.

## Tests
- `a_switch_that_cannot_keep_up_sheds_the_excess_and_keeps_its_lag_short` in `crates/protocol/tests/backlog.rs`
- `but_one_that_is_clearing_the_backlog_of_a_stall_sheds_nothing` in `crates/protocol/tests/backlog.rs`
- `a_switch_that_is_behind_queues_next_to_nothing_for_an_overloaded_worker_and_tells_it_so` in `crates/protocol/tests/backlog.rs`
