# who-clock: after a step of the clock, `ferry who` is certain and wrong

**Mended.**

## How it showed
An instance's clock was an hour ahead for half a second. Every line of the next hour got one time, and `ferry who` said that nobody had a port that was in use, and named the old client of a free one.

## Cause
Times in a file were never let go back, and nothing said so.

## Fix
The scribe compares the wall clock with the monotonic one at each line, and writes a `stepped` line if they have parted by over 100 ms. The reader takes all the time between a file's
steps as a gap, for every slot that the file speaks of.

A clock that is wrong and is never stepped cannot be told from a right one by its host alone. So the scribe writes down what the host's time service has told the kernel (`adjtimex`): the most that the clock
may be wrong by, or that nobody knows. An answer is certain only if it is the same throughout that margin, and if no hand-over within it leaves the order of two hosts' lines open.
Where nobody knows, none is, unless the reader gives a bound with `--clock-error`. A time service that lies, or a reader who does, is believed.

## Cost
One more reading of the clock for each line, and ten system calls a second. A flow that was open across a step is never again named with certainty.
On a host with no time service, and from files that were written before this, `ferry who` exits with 3 unless it is given `--clock-error`. The tests, the audit and the promises' cases give it 0s, since they go by the logs' own clock.

## Tests
- `a_step_of_the_clock_is_a_gap_and_the_times_after_it_are_kept` in `crates/node/src/nat_log/tests.rs`
- `nothing_is_certain_between_a_step_and_the_one_that_undoes_it` in `crates/node/src/nat_log/tests.rs`
- `nothing_is_certain_by_a_clock_that_was_wrong_all_along` in `crates/node/src/nat_log/tests.rs`
- `an_answer_is_certain_only_if_it_holds_however_wrong_the_clock_may_have_been` in `crates/node/src/nat_log/tests.rs`
- `what_two_hosts_wrote_within_their_clocks_errors_has_no_certain_order` in `crates/node/src/nat_log/tests.rs`
- `a_scribe_says_how_wrong_its_clock_may_be_and_when_it_no_longer_knows` in `crates/node/src/nat_log/tests.rs`

On the shipped program both answers are right, and exit with 3. It has not been run on a host that has a time service.

## Review
The bound on the clock has not been reviewed.
