+++
status = "mended"
+++
# A tenant opened half as many flows again as its rate quota

Found by an independent test. It came with the fix of [backlog-rate-quota](backlog-rate-quota.md), and 1f2b04bf does not have it.

## How it showed

With one worker, a quota of 200 and 1,000 attempts a second, about 6,300 flows opened in 20 s, where 4,200 are allowed.

## Cause

An attempt was part of a backlog from an age of 100 ms, and then took no token. But that age was an upper bound, and a stamp has ticks of 134 ms. So a quarter of fresh attempts passed for a backlog.

## Fix

The quota goes by the least that the packet can have waited.

## Cost

A backlog of under about 0.4 s is charged to the bucket, which holds a second's worth.

## Tests

`the_ticks_of_a_stamp_make_no_fresh_attempt_pass_for_a_backlog` in `crates/flows/tests/slot/limits.rs`
