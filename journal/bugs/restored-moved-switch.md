+++
status = "mended"
+++

# restored-moved-switch: a restore waited for a switch that was running

## How it showed

An independent test restored a backup from before a switch's host was replaced at another address. After the confirmation nothing was served, and the status asked to start a switch that had joined, or to forget it if it was surely not running.

## Cause

The tier rightly waits for the process at the old address, which could renew old leases. But it named only the id.

## Fix

The dry run and the status name both addresses, and say to forget the switch once it has joined. The tier still needs that word, because the backup cannot show that the old host has stopped.

## Cost

None.

## Tests

- `a_switch_that_has_moved_since_the_backup_is_named_with_both_addresses_before_and_after_the_confirmation` in `crates/protocol/tests/rules/restores/comparisons.rs`
