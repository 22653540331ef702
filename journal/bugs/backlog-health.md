+++
status = "mended"
+++

# backlog-health: healthy backends were marked down after an outage

## How it showed
An independent test cut all instances off for 55 s while the router went on sending. Afterwards all five backends were marked down, and clients lost their `client-ip` backends.

## Cause
A check was timed by the clock, while its answer waited in a switch behind the backlog.

## Fix
A check that times out has no result if the worker has meanwhile processed a packet that had waited for over half the check's time. To time checks by the watermark was rejected, since one silent switch holds that back for ever.

## Cost
A backend that falls silent during a backlog is taken out only after it. Resets and bad statuses count as before.

## Tests
- `a_check_does_not_time_out_while_its_answer_may_be_in_a_backlog` in `crates/protocol/tests/rules/health.rs`
