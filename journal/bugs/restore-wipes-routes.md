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

- `a_range_that_is_cut_out_beside_a_nested_route_costs_no_other_host` in `crates/protocol/tests/rules/restores/comparisons.rs`
- `a_route_that_falls_into_too_many_parts_keeps_the_largest_and_says_so` in `crates/protocol/tests/rules/restores/comparisons.rs`
- `in_any_history_of_changes_backups_and_restores_a_host_comes_back_only_to_its_last_holder` in `crates/protocol/tests/rules/restores/comparisons.rs`
