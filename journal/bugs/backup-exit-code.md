+++
status = "mended"
+++

# backup-exit-code: a refused backup or restore exits with 1

## How it showed
An independent test noticed it. The manual gives 2 for a command that is refused and has changed nothing.

## Cause
These errors were not marked as bad input: a missing or damaged file, a file that exists already, bad keys, an empty log to save, and a log that holds a tier.

## Fix
They are now. A log that does not answer or is damaged, and a disk that fails, still give 1.

## Cost
None.

## Tests
- `a_refusal_that_has_changed_nothing_exits_with_2` in `crates/ferry/tests/log/backups.rs`
