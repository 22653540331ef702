+++
status = "mended"
+++

# unreported-overload: the judge ends a killed worker's overload too soon

## How it showed
A source was killed during a rescue, and 53 to 114 shed packets were reported lost, in three runs of four.

## Cause
A worker reports its turns every 50 ms, and takes the last with it. So its overload seemed to end up to 50 ms before its death.

## Fix
An overload that reaches the very end of the record, within 50 ms of a kill, lasts until the kill.

## Cost
That excuses up to 50 ms of shedding for which there is no record.

## Tests
`an_overload_lasts_until_a_death_that_cut_its_record_short` in `crates/lab/src/judge/tests/overload.rs`. The scenario passed, in one run.

## Review
Only read. The excuse needs a kill of that very instance, and an overload in the last stretch that it reported, so it is no wider than its cause.
