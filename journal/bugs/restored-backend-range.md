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
- `the_operator_must_choose_if_a_survivor_differs_and_gets_either_configuration_whole` in `crates/protocol/tests/rules/restores/comparisons.rs`. The merging that had this bug has been [deleted](../decisions/restore-confirmation.md).
- `in_any_history_the_survivors_configuration_delivers_and_admits_what_the_lost_tier_did` in `crates/protocol/tests/rules/restores/deliveries.rs`
