+++
status = "mended"
+++

# fast-leader-ends-drain: a new leader with a fast clock ends drains early

## How it showed
A review of the fix for [drain-ends-early](drain-ends-early.md) found that this part remained. It has been shown by the tests below, and not on real processes.

## Cause
The deadline is a time of day, and a new leader compares it with its own clock.

## Fix
While a drain has a deadline, the leader writes the time of day by which it judges that into the log's head. A new leader works out what is left from that time, plus the time since it read it.
The head of format 7 has no such field. There a follower goes by the last batch that it saw arrive.

## Cost
A change of leader can lengthen a drain by about a tenth of a second. Time during which no coordinator runs at all no longer counts towards a drain, since one that starts cannot tell that from a fast clock.

## Tests
- `a_drain_does_not_end_early_under_a_new_leader_whose_clock_is_still_fast` in `crates/protocol/tests/rules/edits.rs`
- `a_drain_ends_on_time_although_its_leader_changes_every_second` in `crates/protocol/tests/rules/edits.rs`
