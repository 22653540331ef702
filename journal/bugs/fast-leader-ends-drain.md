+++
status = "open"
severity = "low"
breaks = ["N31", "N32"]
harm = "outage"
summary = "A coordinator whose clock is fast ends backends' drains early when it becomes the leader."
when = "The leader changes during a drain with a deadline, and the new leader's wall clock is ahead."
effect = "The backend's connections are reset early, by as much as the clock is ahead."
remedy = "Keep the coordinators' clocks in step, for example with NTP."
+++

# fast-leader-ends-drain: a new leader with a fast clock ends drains early

## How it showed
A review of the fix for [drain-ends-early](drain-ends-early.md) found that this part remained. It has been shown by the tests below, and not on real processes.

## Cause
The deadline is a time of day, and a new leader compares it with its own clock.

## Fix
None has been tried. A new leader would have to learn how long the drain has lasted from something other than its own wall clock.

## Tests
- Expected to fail: `a_drain_does_not_end_early_under_a_new_leader_whose_clock_is_still_fast` in `crates/protocol/tests/rules/edits.rs`
