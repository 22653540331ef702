+++
status = "mended"
+++

# restored-same-name: a restore took a later tenant of the same name for the one in the backup

## How it showed
In an independent test a tenant was removed after the backup, and another got its name, VNI, range and `mac`. After the restore the new tenant's hosts left from the old one's address, and got its forward's connections. 1f2b04bf does not have this bug.

## Cause
Two tenants of one name counted as the same if they shared either their number or a `mac`. The latter is meant for a tenant that was added again in another history, which numbers tenants differently.

## Fix
If the survivor is of the backup's history or of a later one, or lists the removal, only the number counts.

## Cost
If a newer backup is then restored, such a tenant gets back its routes, but its addresses and VIPs are withheld.

## Tests
- `the_operator_must_choose_if_a_survivor_differs_and_gets_either_configuration_whole` in `crates/protocol/tests/rules/restores/comparisons.rs`. The merging that had this bug has been [deleted](../decisions/restore-confirmation.md).
