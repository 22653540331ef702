+++
status = "mended"
+++

# keyless-search: a request carried on another's search for ports, and ended a connection

## How it showed
An independent test got 503 for a forward while an instance was paused, and then asked for another port with the same `Idempotency-Key`. It got 200, and another tenant's connection on that port was reset.

## Cause
An unfinished search was found again by its key alone, so the second request searched for the first one's port.

## Fix
It is found by its key and its ports.

## Cost
None. The first request was never logged, so the second is decided on its own merits, and is not refused for its key.

## Tests
- `a_request_does_not_carry_on_the_search_for_other_ports_that_had_its_key` in `crates/node/src/api/repeat_tests.rs`
