+++
status = "mended"
+++

# restore-before-finalize: a restore while format 7 is active forgets removed routes

## How it showed
A reading of the code found it, as what is left of [restored-removed-tenant](restored-removed-tenant.md). It has not been run with real processes.

## Cause
A table of format 7 keeps no removed routes, so neither the backup nor a survivor has any to hand on. It has only the list of removals, which a restore empties.

## Fix
A build of format 7 skips a field that it does not know, so nodes now keep the removed routes in either format, and a backup has them.
The leader logs a survivor's in a field of the record `Preceded`. No change of format 7 can carry them to the nodes, so each is sent the whole table.

What depends on nodes of the old build is part of [unmended-in-format-7](unmended-in-format-7.md).

## Cost
Each node that has joined is sent one more table during such a restore.

## Tests
- `a_tenant_that_came_and_went_since_the_backup_does_not_pass_for_a_wider_route` in `crates/protocol/tests/rules/restores/deliveries.rs`
