+++
status = "mended"
+++

# kill-default-forward: `--tenant default` misses connections through that tenant's forwards

## How it showed
In an independent test `ferry flow kill --tenant default` ended 0 flows and exited with 0, while 10 connections to that tenant's host went on.

## Cause
The same guess as in [kill-default-tenant](kill-default-tenant.md): every balanced flow with no tenant's name was taken for a backend's.

## Fix
The selector is given the network of the flow's inside end.

## Cost
None.

## Tests
- `the_default_tenant_has_its_forwards_and_not_what_backends_open` in `crates/flows/tests/slot/selecting.rs`
