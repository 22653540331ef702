+++
status = "mended"
+++

# own-ports-count-as-shared: one tenant's own ports made the shared ones seem short

## How it showed

In an independent test a tenant had 54,000 connections on its own addresses when a switch died. Another's new UDP was refused for 30 s, with under 5% of the shared ports in use.

## Cause

A slot compared all its ports in use with the number of shared ones.

## Fix

It counts only the shared ones.

## Tests

- `ports_of_a_tenants_own_addresses_do_not_make_the_shared_ones_seem_short` in `crates/flows/tests/slot/limits.rs`
