+++
status = "mended"
+++

# replayed-key: a request that comes again with its key is told that nothing was changed

## How it showed
256 operations after a scale, its key got 409, whose advice would have scaled a second time.

## Cause
Keys outlasted the operations that they named.

## Fix
An operation is kept for as long as a receipt names it. The history still shows the last 256.

## Cost
A snapshot may hold 4,096 more operations, of about 100 bytes each. Reasoned, not measured.

## Tests
- `a_request_that_comes_again_is_not_refused_for_the_operations_that_have_followed_it` in `crates/protocol/tests/rules/upkeep.rs`

On the shipped program the key gets 200, and its operation.

## Review
Only read. Nothing was found.
