+++
status = "mended"
+++

# crowded-search: other tenants' flows hid the one that a new backend would end

## How it showed
In an independent test one tenant's VIP had 20,000 flows at its own 10.0.0.2:5060. `vip add` for another tenant's 10.0.0.2:5060 succeeded without `--force` and ended that tenant's NAT flow, 10 times of 10. 1f2b04bf ends the flow too.

## Cause
The search kept 1,000 flows with that address, and only then looked at their tenants.

## Fix
Flows are filtered by tenant, protocol and kind before the limit applies. [many-backends](many-backends.md) describes the search.

## Cost
None.

## Tests
- `many_balanced_flows_do_not_hide_the_translated_one_that_a_new_backend_would_end` in `crates/ferry/tests/commands/watching/editing.rs`
