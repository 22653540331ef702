+++
status = "mended"
+++

# restore-unfinalizes: a backup from before the finalization made a restore forget former holders

## How it showed
An independent test took a backup, finalized an upgrade, removed a tenant, gave its address to another, and restored the backup. The removed tenant's hosts opened flows again, and a second restore gave it the address back. Nothing said that format 7 was active again.

## Cause
A restored tier keeps its backup's format, and in format 7 it took over nothing of what the survivors remembered.

## Fix
It now does, by the fix of [restore-before-finalize](restore-before-finalize.md). The list of differences also says that the format was not restored.

To finalize by itself was rejected, since such a restore is the only way back to the old build.

## Cost
None.

## Tests
- `a_tenant_that_came_and_went_since_the_backup_does_not_pass_for_a_wider_route` in `crates/protocol/tests/rules/restores/deliveries.rs`
