+++
status = "mended"
+++

# who-pruned: once a long flow's opening is pruned, `ferry who` cannot name it, and may be falsely certain

## How it showed
By reading, and then on files written for the tests. A flow that was older than the retention period and still open, or that died with its owner, was in no file.
For two minutes after that death `ferry who` then named the successor's flow, or nobody, with no doubt, where whole logs would have named the dead flow too.

## Cause
A flow was logged only at its two ends. And the reader took a slot's inheritance for a fresh start, without asking whether it knew what had died there.

## Fix
Each worker lists its open NAT flows once an hour, as `still_open` lines. While a dead owner's packets may be about, the reader also reports the gaps before the death.
[The decision](../decisions/package.md#review) has the options.

## Cost
About 200 bytes for each open flow and hour. After a restore or a second founding, answers about the first two minutes are uncertain without the old tier's files.

## Tests
- `a_flow_whose_opening_was_pruned_is_certain_for_as_long_as_the_logs_are_whole` in `crates/node/src/nat_log/tests.rs`
- `a_successors_answer_is_not_certain_while_a_pruned_flow_may_still_have_packets` in `crates/node/src/nat_log/tests.rs`
- `every_open_flow_is_listed_once_an_hour_a_step_at_a_time` in `crates/node/src/nat_log/tests.rs`
