# deadline-40: `hold_deadline = "40ms"` breaks the 50 ms

**Open.**

## How it showed
The documents said that only more than 40 ms gives up the promise, and the seeds drew only 20 and 30. With 40, three of some hundreds of seeds with dear packets took 51.9 to 53.3 ms.

## Cause
A hold may take 5 ms more than its deadline, which left 5 ms for a late timer and for all that was held.

## Fix
None. The documents and the warning were wrong about where the promise ends, and now name the default of 30 ms. But a pause with 40 ms is no shorter than it was.

To refuse the setting would keep the promise, and reorder packets on paths that differ by over 30 ms. Order comes before time, so the choice stays with the operator.

## Cost
The range that keeps the promise is 20 to 30 ms, which is what the seeds draw. With a longer deadline the leader waits up to 10 ms more before it asks about a move.

## Tests
`a_hold_deadline_that_gives_up_the_bound_on_a_pause_is_taken_and_called_out` in `crates/wire/tests/config.rs`. The seeds with 40 ms were not run again, since nothing changed for them.
`a_deadline_of_40_ms_keeps_a_pause_within_the_bound` in `crates/sim/tests/races/delays.rs` is expected to fail.

## Known issue
With `timing.hold_deadline` above its default of 30 ms, even at 40 ms, a move can delay packets by over 50 ms when a next hop is slow to answer. The configuration warns of it. Keep the default unless the paths to a next hop differ by more than 30 ms.

## Review
An independent review reopened this, since a warning is no fix, and wrote the race: a burst that is within the bound by default takes 55 ms with 40.
