+++
status = "mended"
+++

# check-without-push: an HTTP check fails at a backend that waits for PSH

## How it showed
In an independent test at 2c715550. A mock backend that hands data to its server only once it is pushed never answered, and counted as down.

## Cause
No segment of the request had PSH, which RFC 9293 requires on the last.

## Fix
The last one has it.

## Tests
- `the_last_segment_of_a_request_is_pushed` in `crates/protocol/src/worker/health_check.rs`
