# who-damaged: `ferry who` trusts a damaged file

**Partly mended.**

## How it showed
With one digit changed it named the wrong client, and exited with 0. With a line gone it said that nobody had the port.

## Cause
Only a line that did not parse counted as damage.

## Fix
Each line begins with a 32-bit hash of itself and of the sum in the line before. A line that does not fit is left out, and the file speaks for no slot until it next lists them.
Files with no sums are read as before, so such damage in them still goes unseen. The sum is against accidents, and not against somebody who edits the file.

## Cost
17 bytes a line, which is about 9% more, and a hash of each line when it is written and when it is read. Not measured.

## Tests
- `no_wrong_bit_and_no_missing_line_makes_an_answer_certain_and_wrong` in `crates/node/src/nat_log/tests.rs`
- `a_file_from_before_there_were_sums_is_read` in `crates/node/src/nat_log/tests.rs`
- `a_changed_digit_in_a_file_from_before_there_were_sums_is_noticed` in `crates/node/src/nat_log/tests.rs`, which is expected to fail

With the shipped program's files, each of three in turn missing, cut or damaged in seven ways, none of 48 answers was wrong.

## Known issue
NAT logs that were written before format 4 have no checksums, so if a digit in one has changed or a line is gone, `ferry who` may be certain of the wrong client. In such a file the lines begin with `time` and not with `sum`. Check it against another copy before you rely on it.

## Review
By reading, no wrong bit or lost line makes a new file pass for an old one: after one line with a sum, none without is taken. A changed digit in an old file was tried, and is believed.
