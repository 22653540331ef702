+++
status = "mended"
+++

# restored-backend-range: a restore gave a range of backends back to its former holder

## How it showed
An independent test gave a route with `side = "backends"` another `mac` after a backup, and restored that with every node in reach. All 20 answers to the new holder's own connections went to the old holder.

## Cause
[The comparison](../decisions/restore-comparison.md) counted only the routes on the tenants' side as somebody's.

## Fix
It now treats the routes of both inner sides alike.

## Cost
A route to backends that has been removed since the backup, or has moved to another gateway, is withheld too. Its backends are out of reach until the operator adds it again. `ferry history` names it.

## Tests
- `a_range_of_backends_does_not_go_back_to_its_old_mac` in `crates/protocol/tests/rules/restores/deliveries.rs`
- `in_any_history_a_restore_delivers_and_admits_only_what_the_lost_tier_did_and_keeps_a_waiting_change` in `crates/protocol/tests/rules/restores/deliveries.rs`
