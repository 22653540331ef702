+++
status = "mended"
+++

# waiting-forward: a restore opened a tenant's forward on an address that had gone to another tenant

## How it showed
An independent test took a backup while a dead switch held up a forward on a tenant's own address. The forward came into force and was removed, and the address went to another tenant. After a restore, 10 of 10 connections to that address came out in the first tenant's VNI.

## Cause
The survivor had no such forward, just as before the change. So the restore took the change for [one that still waited](restore-mid-move.md), and counted the forward among the survivor's. It then never asked who had the address.

## Fix
A waiting change does not count for a port whose address the survivor gives to another tenant.

## Cost
None is known.

## Tests
- `the_operator_must_choose_if_a_survivor_differs_and_gets_either_configuration_whole` in `crates/protocol/tests/rules/restores/comparisons.rs`. The merging that had this bug has been [deleted](../decisions/restore-confirmation.md).
