+++
status = "mended"
+++

# long-rest: a destination that has just become overloaded holds up the move that would end the overload

## How it showed
`a_worker_that_was_overloaded_before_gives_a_move_a_fixed_share` took 830 ms on rings, of the 800 that it allows, once shedding drew its lots otherwise.

## Cause
A worker that is nearly full rests for up to 200 ms after a part. It is so just before it is overloaded, and kept to that rest though it then owed the move a quarter of its time.

## Fix
Once it is overloaded, the rest ends when it would have at a quarter.

## Cost
None known. A destination that stays nearly full is as slow as before, by design: with one of 24 other seeds that race would take 920 ms.

## Tests
`a_long_rest_ends_once_the_worker_is_overloaded` in `crates/protocol/src/moves/pre_copy.rs`. The race takes 650 ms.

## Review
Only read. The race that showed it has the limit that it had.
