+++
status = "mended"
+++

# peer-warning: a working peer was said to be dropped

## How it showed
An independent test saw `ferry config` advise removing a peer through which 64 connections of named tenants were passing.

## Cause
The warning went by `edge.routes` alone.

## Fix
It also counts the next hops and the `peers` of named tenants.

## Cost
None.

## Tests
- `a_peer_that_sends_only_for_a_named_tenant_is_not_said_to_be_dropped` in `crates/wire/tests/config_change.rs`
