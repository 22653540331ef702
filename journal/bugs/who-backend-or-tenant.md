+++
status = "mended"
+++

# who-backend-or-tenant: a backend's flow and the default tenant's look the same

## How it showed
In an independent test a backend and a host of the default tenant had one private address, and both called out. `ferry who` described their flows in the same words.

## Cause
Neither has a tenant's name, and nothing else told them apart.

## Fix
A flow that a backend opens has `from_backend` in the NAT log and the API, and the commands say so. Older logs cannot show it.

## Cost
20 bytes in each line about such a flow.

## Tests
- `a_backends_flow_is_told_from_that_of_a_tenants_host_with_the_same_address` in `crates/flows/tests/slot/selecting.rs`
