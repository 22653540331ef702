# deadline-40: `hold_deadline = "40ms"` broke the 50 ms, and drew no warning

**Mended.**

## How it showed
The documents said that only more than 40 ms gives up the promise, and the seeds drew only 20 and 30. With 40, three of some hundreds of seeds with dear packets took 51.9 to 53.3 ms.

## Cause
A hold may take 5 ms more than its deadline, which left 5 ms for a late timer and for all that was held.

## Fix
The setting is an operator's way to trade the pause for order on unequal paths, and the bug was a false word on where that trade begins. Anything over the default of 30 ms now draws the warning,
and the documents say so. A pause with 40 ms is no shorter than it was.

## Cost
The range that keeps the promise is 20 to 30 ms, which is what the seeds draw. With a longer deadline the leader waits up to 10 ms more before it asks about a move.

## Tests
`a_hold_deadline_that_gives_up_the_bound_on_a_pause_is_taken_and_called_out` in `crates/wire/tests/config.rs`. The seeds with 40 ms were not run again, since nothing changed for them.
