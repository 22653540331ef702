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
- `a_forward_does_not_come_back_on_an_address_that_is_now_another_tenants` in `crates/protocol/tests/rules/restores/deliveries.rs`
- `in_any_history_a_restore_delivers_and_admits_only_what_the_lost_tier_did_and_keeps_a_waiting_change` in `crates/protocol/tests/rules/restores/deliveries.rs`
