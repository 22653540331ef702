+++
status = "mended"
+++

# long-backlog: a backlog of over 4.8 s leaves faster than a network is asked to carry

## How it showed
By reading: [backlogs](../decisions/backlogs.md) admitted it. A backlog is to leave twelve times as fast as it came. In the race below, one of 20 s left 50 times as fast.

## Cause
It is spread over 400 ms at most, since fresh packets wait behind it. Nobody resends what a queue beyond the worker drops.

## Fix
After an interruption of over 4.8 s, each bundle also waits for a twelfth of the time between its arrival and that of the one before, for as long as the bundles are over 50 ms old (`link/catch_up.rs`).

To lift the cap of 400 ms would have been simpler, and wrong. A buffer that fills in the first two seconds of a minute's cut would then be spread over five seconds, which is slower than fresh packets come, so it would stay full.

## Cost
A switch that has kept a whole minute of traffic for a worker now holds up its fresh packets for that worker for about five seconds. Promise D53 says 400 ms for any backlog, and [is now kept only up to 4.8 s](slow-backlog.md). Packets come before time.
A backlog whose slots move meanwhile still leaves at [its new owner's speed](moved-backlog.md).

## Tests
`a_backlog_of_twenty_seconds_leaves_no_faster_than_one_of_four` in `crates/sim/tests/races/backlogs.rs`.
