# who-clock: after a step of the clock, `ferry who` is certain and wrong

**Partly mended.**

## How it showed
An instance's clock was an hour ahead for half a second. Every line of the next hour got one time, and `ferry who` said that nobody had a port that was in use, and named the old client of a free one.

## Cause
Times in a file were never let go back, and nothing said so.

## Fix
The scribe compares the wall clock with the monotonic one at each line, and writes a `stepped` line if they have parted by over 100 ms. The reader takes all the time between a file's
steps as a gap, for every slot that the file speaks of.

A clock that is wrong and is never stepped cannot be told from a right one. Times are each host's own, as before.
Nor does a step cast doubt on the times before it, beyond those that it skipped or went back over.

## Cost
One more reading of the clock for each line. A flow that was open across a step is never again named with certainty.

## Tests
- `a_step_of_the_clock_is_a_gap_and_the_times_after_it_are_kept` in `crates/node/src/nat_log/tests.rs`
- `nothing_is_certain_between_a_step_and_the_one_that_undoes_it` in `crates/node/src/nat_log/tests.rs`
- `nothing_is_certain_by_a_clock_that_was_wrong_all_along` in `crates/node/src/nat_log/tests.rs`, which is expected to fail

On the shipped program both answers are right, and exit with 3.

## Known issue
The NAT log has each instance's own time. If that clock was wrong for long, or drifted, `ferry who` answers for a moment that is off by as much, and may be certain of the wrong client: it notices only a step of the clock. Keep the instances' clocks in step, and ask about the times around the one that matters too.

## Review
Read, and a clock that is 30 s ahead from the start was tried: the answer is certain and wrong.
