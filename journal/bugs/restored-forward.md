+++
status = "mended"
+++

# restored-forward: after a restore, connections to a tenant's own address reached its former holder

## How it showed
An independent test removed a tenant's forward after a backup, and gave the address to another tenant. After the restore, 10 of 10 connections to that address came out in the first tenant's VNI.

## Cause
[The comparison](../decisions/restore-comparison.md) retired the address. But it closed a VIP only if the survivor had another at the same port.

## Fix
A port with no VIP belongs to the tenant whose own address it is on. So the forward has changed hands with the address, and its backends come back as draining.

## Cost
None is known.

## Tests
- `the_operator_must_choose_if_a_survivor_differs_and_gets_either_configuration_whole` in `crates/protocol/tests/rules/restores/comparisons.rs`. The merging that had this bug has been [deleted](../decisions/restore-confirmation.md).
- `in_any_history_the_survivors_configuration_delivers_and_admits_what_the_lost_tier_did` in `crates/protocol/tests/rules/restores/deliveries.rs`
