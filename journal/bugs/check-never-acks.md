+++
status = "mended"
+++

# check-never-acks: an HTTP check takes out a healthy backend whose status comes in a second write

## How it showed
In an independent test a backend wrote `103 Early Hints`, and `200 OK` 50 ms later. It was listed as down, with no answer.

## Cause
A check acknowledged no data. By Nagle's algorithm the backend held its second small segment back until the first was acknowledged.

## Fix
A check acknowledges data that leaves its result open.

## Cost
One more packet for each such segment.

## Tests
- `an_http_check_acknowledges_a_response_that_is_not_whole_yet` in `crates/protocol/src/worker/health_check.rs`
