+++
status = "mended"
+++

# unrouted-source: a named tenant escaped its quota by sending from addresses with no route

Found by an independent test.

## How it showed

All tenants were named, and one was in `edge.tenants_vni`. With its own address and a quota of 10 ports, it opened 61,000 flows from the shared address, by sending from outside its routes. Another tenant then got no port for that server.

## Cause

A side with no routes is open to any host, and only `edge.routes` counted as the routes of the tenants' side. So those packets passed as the default tenant's.

## Fix

The tenants' side now follows the same rule as the others: it is open only while its VNI has no route of anybody's.

## Cost

One-way UDP from a host with no route no longer passes in such a VNI. No answer could have reached it.

## Tests

- `a_named_tenant_does_not_pass_for_the_default_one_by_sending_from_outside_its_routes` in `crates/protocol/tests/rules/hand_overs.rs`
