+++
status = "mended"
+++

# who-clock: after a step of the clock, `ferry who` is certain and wrong

## How it showed
An instance's clock was an hour ahead for half a second. Every line of the next hour got one time, and `ferry who` said that nobody had a port that was in use, and named the old client of a free one.

## Cause
Times in a file were never let go back, and nothing said so.

## Fix
The scribe compares the wall clock with the monotonic one at each line, and writes a `stepped` line if they have parted by over 100 ms. The reader takes all the time between a file's
steps as a gap, for every slot that the file speaks of.

A clock that is wrong and is never stepped cannot be told from a right one by its host alone. So the scribe writes down what the host's time service has told the kernel (`adjtimex`): the most that the clock
may be wrong by, or that nobody knows. An answer is certain only if it is the same throughout that margin, and if no hand-over within it leaves the order of two hosts' lines open.
No answer is certain by a clock that has none, nor for the span of a move that such a clock timed at either end. `--clock-error` gives a bound for every clock, in place of the logs'. A time service that lies, or a reader who does, is believed.

For a while a tier in which no host had a time service was answered by its own clocks, with a warning and exit code 0 or 1. Its files are the same whether its clocks are right or all along wrong,
so that answer could be certain and wrong. A right answer comes first, so it now exits with 3 too.

## Cost
A tier with no time service gets exit code 3 until its reader gives `--clock-error`. The answer is still printed, with that advice.
One more reading of the clock for each line, and ten system calls a second. A flow that was open across a step is never again named with certainty.
The kernel adds 0.5 ms to a clock's error each second between polls, so the margin is up to 2 s under a time service that polls seldom, and a question so near to a flow's opening exits with 3 (reasoned).
The tests, the audit and the promises' cases give `--clock-error 0s`, since they go by the logs' own clock.

## Tests
- `a_step_of_the_clock_is_a_gap_and_the_times_after_it_are_kept` in `crates/node/src/nat_log/tests.rs`
- `nothing_is_certain_between_a_step_and_the_one_that_undoes_it` in `crates/node/src/nat_log/tests.rs`
- `the_readers_word_for_the_clocks_takes_the_place_of_a_time_services` in `crates/node/src/nat_log/tests.rs`
- `nothing_is_certain_by_a_clock_that_alone_has_no_time_service` in `crates/node/src/nat_log/tests.rs`
- `an_answer_is_certain_only_if_it_holds_however_wrong_the_clock_may_have_been` in `crates/node/src/nat_log/tests.rs`
- `what_two_hosts_wrote_within_their_clocks_errors_has_no_certain_order` in `crates/node/src/nat_log/tests.rs`
- `a_scribe_says_how_wrong_its_clock_may_be_and_when_it_no_longer_knows` in `crates/node/src/nat_log/tests.rs`
- `an_answer_by_clocks_that_have_no_time_service_says_so` in `crates/node/src/nat_log/tests.rs`
- `a_move_to_a_host_with_no_time_service_vouches_for_no_time_before_its_log` in `crates/node/src/nat_log/tests.rs`
- `nothing_is_certain_by_a_clock_that_was_wrong_all_along` in `crates/node/src/nat_log/tests.rs`

On the shipped program both answers are right, and exit with 3. It has not been run on a host that has a time service.

## Review
The bound made two new bugs. With no time service every answer was 3: see above. With one, the logs' bound overruled `--clock-error 0s`, so the tests and the audit, which ask just after a change, would have failed on such a host.
Both are mended. A second reader added a test that such an answer says what it goes by, and had the advice say that `--clock-error` stands for every clock, since a small one silences a time service that reports more.
That reader doubts the first mend: it gives back a certain and wrong answer in exchange for any answer at all, and a script that reads only the exit code sees no warning. So that mend was taken out.
By reading, the units in `deploy/` do not filter `adjtimex`; `ProtectClock=yes` would.
chrony tells the kernel that it is in step only with `rtcsync`, and systemd-timesyncd reports no error at each poll, whatever its path. Neither was run.
With that, the function `ask` in the unit tests began to give a bound of zero, so that the tests of other matters expect the same answers as before.
