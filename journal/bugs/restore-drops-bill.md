+++
status = "mended"
+++

# restore-drops-bill: a restore or a fence threw away what the nodes had counted

## How it showed
An independent test had a tier carry 1,000 packets while its log was lost. No node died, and after the restore the total was 0. An instance that was fenced while it was frozen or cut off lost its counts in the same way.

## Cause
The log forgot the number of a node's last batch when that life ended. A new life could not know which batches the log had, so it dropped them all.

## Fix
The log keeps that number, through a restore too, and a node repeats its earlier lives' batches until the log has them. A restored log may have given a tenant's number to another, so the node then files its counts by name.

## Cost
The log keeps one number for each worker and switch that has ever reported. In format 9 a node still drops the one batch that is in doubt, and keeps the rest. What the lost log had taken since the backup goes with that log.

## Tests
- `what_was_carried_while_the_log_was_lost_is_counted_once_after_a_restore` in `crates/sim/tests/races/accounts.rs`
- `an_instance_that_was_only_frozen_hands_in_its_counts_when_it_is_back` in `crates/sim/tests/races/accounts.rs`
