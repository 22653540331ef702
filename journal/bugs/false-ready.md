+++
status = "mended"
+++

# false-ready: a follower says that it is ready while the log is dead and nobody leads

## How it showed

With all of the log killed and the leader gone from office, followers still answered `/readyz` with 200, some four to eight seconds later. `tools/promises/run statuses` failed about half the time.

## Cause

A follower took the leader to be alive for 700 ms after the log's head last moved. But each failed read puts that time forward, so that the leader keeps its office once the log is back.
So for as long as the log was down, a follower was ready for 350 ms after each read, and a read fails every two seconds.

## Fix

It goes by when a read last found the head moved. The allowance counts only towards taking over.

## Cost

A follower whose own reads fail is not ready, and passes no request on, even if there is a leader. Where reads time out, it already was so for most of that time. Where they fail at once, it used to pass requests on, and now answers 503.

## Tests

- `a_follower_that_cannot_read_the_log_knows_of_no_leader` in `crates/protocol/tests/rules/coordinator.rs`

On real processes, `tools/promises/run statuses` now holds in 6 runs of 6.

## Review

Only read. Nothing changes unless a read fails, so a slow log, an election or a restore makes no coordinator less ready than before. A follower still answers nothing from its own ledger.
