+++
status = "open"
severity = "medium"
breaks = ["N31", "N32"]
harm = "lost packets"
summary = "A drain ends early or late if the leader's clock has been set since it started."
when = "A coordinator starts with a wrong clock, which is then set right. It becomes the leader during a drain, or a file or the API gives it a deadline."
effect = "A draining backend's connections are reset too soon, or too late, by the difference."
remedy = "Start coordinators after the clock is set, and restart them if it is stepped."
+++

# drain-ends-early: a drain ends by a clock that was read once

## How it showed
An independent test started the coordinators with a clock that was an hour out, and then set it right. A drain of 30 minutes ended all 32 connections within 8 s. With a slow clock, a drain of 2 s did not end.

## Cause
A coordinator reads the wall clock only as it starts. `ferry vip drain` took the deadline from the clock of the operator's host.

## Fix
It is mended in part: `ferry vip drain --timeout` counts from the leader's own reading. A `drain_until` from a file or the API is still compared with that stale reading, and so is any deadline after a change of leader. The coordinator should read the wall clock in every turn, and also time each deadline by its monotonic clock.

## Tests
- `a_drain_does_not_end_early_under_a_leader_that_started_with_a_fast_clock` in `crates/protocol/tests/rules/edits.rs`, expected to fail
