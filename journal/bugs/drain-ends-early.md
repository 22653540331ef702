+++
status = "mended"
+++

# drain-ends-early: a drain ended by a clock that had been read once

## How it showed
An independent test started the coordinators with a clock that was an hour out, and then set it right. A drain of 30 minutes ended all 32 connections within 8 s. With a slow clock, a drain of 2 s did not end.

## Cause
A coordinator read the wall clock only as it started. The deadline came from the clock of the operator's host.

## Fix
The coordinator reads the wall clock in every turn, which also puts the history's times right. `ferry vip drain` counts the deadline from the leader's clock. The leader also times each deadline by its monotonic clock, so that a clock which is set forward ends nothing early.

## Cost
A clock that is set back during a drain prolongs it by as much. A new leader goes by its own clock, so the coordinators' clocks must agree as closely as drains are to be timed.

What remains is open as [fast-leader-ends-drain](fast-leader-ends-drain.md).

## Tests
- `a_drain_does_not_end_early_under_a_leader_that_started_with_a_fast_clock` in `crates/protocol/tests/rules/edits.rs`
- `a_drain_lasts_its_time_although_the_leaders_clock_is_set_before_it_or_during_it` in `crates/protocol/tests/rules/edits.rs`
- `a_drain_does_not_end_early_under_a_new_leader_whose_clock_has_been_set_right` in `crates/protocol/tests/rules/edits.rs`
