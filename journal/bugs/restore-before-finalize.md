+++
status = "open"
severity = "low"
breaks = ["D86", "D99"]
harm = "wrong answer"
summary = "After a restore during an upgrade that is not finalized, a removed tenant's hosts can pass as another tenant's."
when = "A tier is restored while format 7 is active. A removed tenant's hosts still send, and a wider route covers them, or the tenants' side has no routes."
effect = "They open flows as the wider route's tenant or the default one, and the NAT log names that tenant."
remedy = "Stop a removed tenant's traffic before it reaches the tier. Finalize an upgrade before you remove tenants."
+++

# restore-before-finalize: a restore while format 7 is active forgets removed routes

## How it showed
A reading of the code found it, as what is left of [restored-removed-tenant](restored-removed-tenant.md). It has not been run with real processes.

## Cause
A table of format 7 keeps no removed routes, so neither the backup nor a survivor has any to hand on. It has only the list of removals, which a restore empties.

## Fix
None has been tried. Format 7 cannot gain a field, so the removals would have to be carried over in the list that it has.

## Tests
- `a_restore_in_format_7_keeps_a_removed_tenants_hosts_out` in `crates/protocol/tests/rules/restores/deliveries.rs`, expected to fail
