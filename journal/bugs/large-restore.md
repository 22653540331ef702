+++
status = "mended"
+++

# large-restore: a large backup took in no later address

## How it showed

A reading of the code found it.

## Cause

The later addresses were adopted only if that passed the checks of an operator's change. At the limit of 9 MiB, or on any other error, all were skipped in silence, and their ports were not held down.

## Fix

The restore now [compares the two configurations](../decisions/restore-comparison.md), and that entry has the cost. Addresses are adopted whatever the size, since the log and the frames have room for them. An operator's next change must then bring the size back under the limit.

## Tests

- `a_backup_at_the_limit_of_size_takes_in_later_addresses_too` in `crates/protocol/tests/rules/restores/comparisons.rs`
