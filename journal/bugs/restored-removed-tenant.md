+++
status = "mended"
+++

# restored-removed-tenant: after a restore, a removed tenant's hosts passed as the default tenant's again

## How it showed
An independent test removed a tenant, and none of its hosts' 20 flows opened. After a restore all did. In one case the tenant had come and gone since the backup, inside a wider route. In the other the backup was fresh, and the tenants' side had no routes.

## Cause
[The comparison](../decisions/restore-comparison.md) did not take over the survivor's removed routes. And a side with no routes went only by the table's list of removals, which a restore empties.

## Fix
The restored table adds the survivor's removed routes to the backup's, and a tenants' side with no routes refuses their hosts.

Generated histories showed that this was not enough. A restore may cut the wider route into parts, and a part as narrow as the removed route passed for a new holder's. So the restore notes the wider route's MAC address with each removed route.

## Cost
While format 7 is active a table has no removed routes, so a restore during an upgrade still forgets them: see [restore-before-finalize](restore-before-finalize.md).

## Tests
- `a_tenant_that_came_and_went_since_the_backup_does_not_pass_for_a_wider_route` in `crates/protocol/tests/rules/restores/deliveries.rs`
- `a_removed_tenant_opens_no_flow_under_a_restored_table_which_lists_no_removal` in `crates/flows/tests/slot/ending.rs`
- `in_any_history_the_survivors_configuration_delivers_and_admits_what_the_lost_tier_did` in `crates/protocol/tests/rules/restores/deliveries.rs`
