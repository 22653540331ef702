+++
status = "mended"
+++

# read-only-state-dir: a switch did not start on a read-only disk

## How it showed

An independent test restarted a switch whose `--state-dir`, which the unit gives, had become read-only. It exited.

## Cause

Any error with a directory that was given ended the start. Only the default directory could be done without.

## Fix

If the disk is read-only or full, or gives an I/O error, the switch warns and runs without it. A directory that another process has, or that this user may not write, is still a mistake that stops it.

## Cost

Such a switch keeps its position only in memory until it is restarted, like one with no directory. What is left on the disk is an old copy, which the witnesses' rules allow for.

## Tests

- `a_switch_starts_without_a_disk_that_has_failed_but_not_without_one_that_it_may_not_use` in `crates/node/src/switch_state.rs`
