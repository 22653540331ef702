+++
status = "open"
severity = "low"
breaks = []
harm = "ended flows"
summary = "A revoked instance that is filled just after step 2 of a rotation is cut off with its flows."
when = "A revoked instance still runs, and gets slots after step 2 has been written and before its files have been copied."
effect = "Its connections end."
remedy = "Stop an instance before you revoke it, or copy the files of step 2 at once."
+++

# revoked-filled-late: a revoked instance can be filled just before its keys are cut off

## How it showed
It is what [revoked-is-filled](revoked-is-filled.md) leaves. The test below shows, on real processes, that the fill is accepted.

## Cause
Only the key directory knows of a revocation. `ferry keys` checks before each step, but does not run while an operator copies that step's files.

## Fix
None has been tried. The log would have to record the revocation, so that the leader gives that instance no slots.

## Tests
- `nor_is_it_filled_once_the_files_that_cut_it_off_have_been_written` in `crates/ferry/tests/commands/watching/keys.rs`, expected to fail
