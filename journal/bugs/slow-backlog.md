+++
status = "open"
severity = "low"
breaks = ["D53"]
harm = "delay"
summary = "A backlog of over 4.8 s takes more than 400 ms to leave."
when = "A switch has stored over 4.8 s of packets for a worker."
effect = "They take a twelfth of that time to leave, and not 400 ms. Fresh packets on that link wait behind them."
remedy = "None. No packet is lost by it."
+++

# slow-backlog: a backlog of over 4.8 s takes longer than 400 ms to leave

This is the cost of the fix for [long-backlog](long-backlog.md). That fix first reworded promise D53 to fit. A review put the promise back, since it is no longer kept.

To leave within 400 ms, a backlog of 20 s must go 50 times as fast as it came, and nobody resends what a queue beyond the worker drops. A lost packet ranks above a late one, so the choice is right.
But it is not proved to be a limit. A lightly used link could go much faster than twelve times with no loss, and Ferry does not find out whether it can.

## Tests
`a_backlog_of_twenty_seconds_leaves_within_400_ms` in `crates/sim/tests/races/backlogs.rs` is expected to fail.
