+++
status = "mended"
+++

# who-damaged: `ferry who` trusts a damaged file

## How it showed
With one digit changed it named the wrong client, and exited with 0. With a line gone it said that nobody had the port.

## Cause
Only a line that did not parse counted as damage.

## Fix
Each line begins with a 32-bit hash of itself and of the sum in the line before. A line that does not fit is left out, and the file speaks for no slot until it next lists them.
Damage in a file from before there were sums cannot be seen. So it is read, but no answer that rests on it is certain: all its time is a gap for every slot that it names, and `ferry who` says why. The sum is against accidents, and not against somebody who edits the file.

## Cost
17 bytes a line, which is about 9% more, and a hash of each line when it is written and when it is read. Not measured. An answer from an old file exits with 3, though the file may be sound.

## Tests
- `no_wrong_bit_and_no_missing_line_makes_an_answer_certain_and_wrong` in `crates/node/src/nat_log/tests.rs`
- `a_file_from_before_there_were_sums_is_read_and_is_never_certain` in `crates/node/src/nat_log/tests.rs`
- `a_changed_digit_in_a_file_from_before_there_were_sums_is_noticed` in `crates/node/src/nat_log/tests.rs`

With the shipped program's files, each of three in turn missing, cut or damaged in seven ways, none of 48 answers was wrong.

## Review
By reading, no wrong bit or lost line makes a new file pass for an old one: after one line with a sum, none without is taken. A second review read the doubt of old files, and the test that now expects it, which is stricter.
