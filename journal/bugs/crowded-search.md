+++
status = "open"
severity = "low"
breaks = ["B6"]
harm = "lost packets"
summary = "`vip add` can end a tenant's flow without `--force`, if another tenant has a busy backend at the same address."
when = "A new backend's port has a NAT flow, and another tenant has more than 1,000 flows at the same private address and port."
effect = "The command succeeds, and the NAT flow ends."
remedy = "Look for the tenant's flow with `ferry flow list` first."
+++

# crowded-search: other tenants' flows hide the one that a new backend would end

## How it showed
In an independent test one tenant's VIP had 20,000 flows at its own 10.0.0.2:5060. `vip add` for another tenant's 10.0.0.2:5060 succeeded without `--force` and ended that tenant's NAT flow, 10 times of 10. With 500 flows it is refused, as docs/vips.md says. 1f2b04bf ends the flow too.

## Cause
By a reading of the code, `Purpose::Find` keeps 1,000 findings, and `TakenPort::harm` filters by tenant only afterwards. `Client::check_unused` does the same.

## Fix
None was tried. The workers could filter by tenant, protocol and kind of flow, before the limit applies.

## Cost
Not known.

## Tests
- `many_balanced_flows_do_not_hide_the_translated_one_that_a_new_backend_would_end` in `crates/ferry/tests/commands/watching/editing.rs`
