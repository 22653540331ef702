+++
status = "mended"
+++

# arp-stalls-switch: one tenant's ARP requests delay every other tenant's packets

## How it showed
In an independent test a tenant with 20,000 routes sent 2,000 requests a second. Another tenant's packets waited for up to 14 s.

## Cause
For each request the switch read and copied all of the tenant's routes, on its packet thread. It did the same with `edge.routes`, and with the lists of gateways.

## Fix
The switch indexes a tenant's next hops, hosts and gateways when that tenant changes. An answer takes a few lookups.

## Cost
An entry for each next hop and each /32 route of a tenant.

## Tests
- `an_answer_to_arp_takes_no_longer_for_a_tenant_with_many_routes` in `crates/protocol/tests/rules/tenants.rs`
