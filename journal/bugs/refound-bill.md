+++
status = "mended"
mechanism = "Commands, the API and upkeep"
+++
# refound-bill: a tier that is founded anew bills nothing for instances that keep their hosts

## How it showed
An independent test followed the runbook for a lost log with no backup. 2,400 packets then left, and none was billed. It came with the copy that [an instance keeps of its counts](crash-loses-counts.md), and was never released.

## Cause
The new process read the old tier's copy, and dropped its counts but not its batches' numbers. The new log then took every batch of a lower life for one that it had.

## Fix
Another tier's batches are dropped whole.

## Cost
None.

## Tests
- `a_copy_of_a_lost_tier_keeps_nothing_out_of_the_log_of_the_next` in `crates/protocol/src/accounting/kept.rs`
