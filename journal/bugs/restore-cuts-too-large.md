+++
status = "mended"
+++

# restore-cuts-too-large: a restore waits for ever if the routes that it cuts do not fit in one write

## How it showed
A review of the fix for [own-etcd-restore](own-etcd-restore.md) found that this part remained. It has been shown by the tests below, and not on real processes. The test's log takes 4 KiB in one write.

## Cause
After a refusal the leader shortens the comparison's lists, but all the tenants whose routes it cuts stay in one write.

## Fix
The leader cuts a refused comparison in two, as often as it takes, and writes the parts in turn before it decides anything else. The list of differences goes first, and the record that the comparison is done goes last.
So a leader that takes over between two parts compares again. A list is shortened only if it is too large by itself.

One tenant's settings are never divided. They were a single write when the operator set them, and the whole backup was one when it was restored.

## Cost
A few more writes, and only after a refusal.

## Tests
- `a_confirmation_that_is_too_large_for_the_log_is_refused_and_a_list_of_differences_is_shortened` in `crates/protocol/tests/rules/restores/comparisons.rs`
