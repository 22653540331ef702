+++
status = "mended"
+++

# kill-default-tenant: `ferry flow kill --tenant default` ends the backends' own connections

## How it showed
In an independent test it reset 60 of 60 connections that hosts on `backends_vni` had opened.

## Cause
The selector guessed the tenant: it took every translated flow with no tenant's name for the default tenant's.

## Fix
The selector is given the network of the flow's inside end.

## Cost
None.

## Tests
- `the_default_tenant_has_its_forwards_and_not_what_backends_open` in `crates/flows/tests/slot/selecting.rs`
