+++
status = "mended"
+++

# revoked-filled-late: a revoked instance can be filled just before its keys are cut off

## How it showed
It is what [revoked-is-filled](revoked-is-filled.md) leaves. The test below shows, on real processes, that the fill is accepted.

## Cause
Only the key directory knows of a revocation. `ferry keys` checks before each step, but does not run while an operator copies that step's files.

## Fix
The log need not record the revocation. Every node already tells the coordinators which keys it trusts, and a revoked one never gets those of step 1. So an instance that lacks the generation which most nodes trust is given no slots,
whether it was revoked, skipped or only missed. `--force` and an instance that is exiting override that, and it inherits only if no sounder instance can.

## Cost
While the files of step 1 have reached most nodes and not all, the tier does not grow onto the others.

## Tests
- `nor_is_it_filled_once_the_files_that_cut_it_off_have_been_written` in `crates/ferry/tests/commands/watching/keys.rs`
