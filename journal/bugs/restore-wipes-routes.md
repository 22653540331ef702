+++
status = "mended"
+++

# restore-wipes-routes: a restore took every route from two tenants

## How it showed

An independent test gave a part of a tenant's /16 to a new tenant after the backup. The restore left that tenant, and another that had given up one route, with no routes at all, and said nothing.

## Cause

The restore cut the lost hosts out of the /16. One part equalled the tenant's own /24, so the configuration was invalid, and the fallback cleared the routes of every tenant that had lost anything.

## Fix

The restore now [compares the two configurations](../decisions/restore-comparison.md), and that entry has the cost. A part that a narrower route covers is dropped.

## Tests

- `the_operator_must_choose_if_a_survivor_differs_and_gets_either_configuration_whole` in `crates/protocol/tests/rules/restores/comparisons.rs`. The merging that had this bug has been [deleted](../decisions/restore-confirmation.md).
