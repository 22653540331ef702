+++
status = "mended"
+++

# backlog-rate-quota: a tenant below its rate quota was refused after a stall, or after the quota was raised

## How it showed

Independent tests froze a switch for 8 s, or an instance for 1.5 s. A tenant at half its quota had 550 of 1,200 connections reset. A quota that was raised from 1 to 100,000 refused everything for 7 s.

## Cause

Attempts were charged when they were processed, and a backlog leaves faster than it came. The bucket was kept as a time, so it kept the old rate's debt.

## Fix

An attempt that has [surely](rate-quota-leaks.md) waited 100 ms or more counts against the second in which it arrived. When the rate changes, the bucket's missing tokens come back at the new one.

## What else was considered

One bucket that runs by the time of arrival. The backlogs of several switches come in no order, so the first would use up the others' tokens.

## Tests

- `a_backlog_is_held_to_the_rate_quota_by_when_it_arrived` in `crates/flows/tests/slot/limits.rs`
- `a_raised_rate_quota_holds_at_once` in `crates/flows/tests/slot/limits.rs`
