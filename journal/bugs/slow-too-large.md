+++
status = "mended"
+++

# slow-too-large: a change that etcd was slow to refuse as too large left the tier with no leader

## How it showed
The project's test of an oversized change failed in 13 of 14 runs on busy cores. The command ended with "no coordinator leads" or a timeout, and not with the advice to take smaller steps.

## Cause
A leader that has written nothing for 0.7 s drops the requests that wait. It took a refused change out of the batch only if its request was still there, and otherwise sent that batch again for ever. A refused founding was forgotten with its request, so each repeat met the same fate.

## Fix
The change is taken out whether or not its request still waits, and its receipt says that it was refused. A leader with no tier remembers the founding that was refused.

## Cost
None is known.

## Tests
- `a_configuration_that_the_log_is_slow_to_call_too_large_is_refused_all_the_same` in `crates/protocol/tests/rules/edits.rs`
