+++
status = "mended"
+++

# keys-across: until an upgrade was finalized, a repeated kill answered that it had ended no flow

## How it showed
An independent test got `matched: 5` for a kill, and `matched: 0` for its repeat with the same key, while format 7 was active.

## Cause
That format has no verdict with a number of flows, so the receipt said only whether the kill was complete.

## Fix
The count is logged as the number of an operation, from 2^63 up. The released build uses such a number only to keep that operation in its history, and there is none.
A count in the leader's memory would not have outlasted the restarts of an upgrade.

## Cost
None is known.

## Tests
- `the_key_of_a_kill_recalls_whether_it_was_complete` in `crates/protocol/tests/rules/edits.rs`
