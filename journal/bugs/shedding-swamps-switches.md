+++
status = "mended"
+++

# shedding-swamps-switches: an overloaded worker overloaded its switches

## How it showed
An independent test offered one worker half as much again as it could carry, through eight switches on two cores. Packets waited for up to 1.1 s. Most of the missing ones overflowed the switches' sockets, and were not counted as shed.

## Cause
A packet that waits is hashed twice, copied, ranked and counted by itself, which costs several times as much as to pass it. So the switches fell behind, and their sockets of 64 MiB became the queue. Any wait there passed for a stall, and earned grace.

## Fix
A switch that is short of time [sheds early](../decisions/early-shedding.md), the heaviest senders first.

With eight switches on two cores and one worker on a third, [up to twice the worker's capacity](../decisions/early-shedding.md#what-comes-out) was offered. No packet waited for over 156 ms, no socket overflowed, and every missing packet was counted as shed.
The original case needs eight idle cores, and was not run again as it stands.

## Cost
Such a switch sheds packets that have not waited 50 ms, which is an exception to D39. [The decision](../decisions/early-shedding.md#what-it-costs) has the rest.

## Tests
- `a_switch_that_is_short_of_time_sheds_an_overload_without_a_queue_and_tells_its_worker_so` in `crates/protocol/tests/backlog.rs`
- `it_sheds_only_the_heaviest_sender_if_that_is_enough` in `crates/protocol/tests/backlog.rs`
- `but_it_sheds_nothing_for_a_silent_worker_or_for_the_backlog_of_a_stall` in `crates/protocol/tests/backlog.rs`
