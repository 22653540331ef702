+++
status = "mended"
+++

# parts-hide-tenant: a change to one route ended the flows of a named tenant that had no part in it

## How it showed
In an independent test `edge.routes` had 10.0.0.0/8 and 10.1.2.0/24, and a named tenant had 10.1.0.0/16 in the same VNI. The /24 got another next hop, and all 100 of the named tenant's flows ended. While the change waited for a dead switch, its hosts passed for the default tenant's. No release has that bug. But 1f2b04bf also refused such a change, even with `--force`, if a part of the /8 was the same as the tenant's prefix.

## Cause
The first step of the change cuts the /24 out of the /8. Some of the parts were longer than the named tenant's route, and so took its hosts. The hole itself fell to the named tenant.

## Fix
From format 8 on, the first step gives each named tenant just the hosts that it has after the second. Parts inside its range are left out, and an exception inside its range comes into force at once.

## Cost
The next holder of such an exception is served before every switch knows its next hop. A late switch drops its packets.

## Tests
- `a_named_tenant_keeps_its_hosts_and_gains_none_when_a_route_in_or_beside_its_range_changes_hands` in `crates/protocol/tests/rules/first_steps.rs`
