+++
status = "mended"
+++

# removed-vip: a removed VIP's flows went on, and reached its old tenant after another had the address

## How it showed

An independent test left a backend out of a tenant's VIP, removed the VIP, and added the address for another tenant. All 40 flows still reached the first tenant. Another retired a backend and then removed its VIP, and 21 of 60 connections went on.

## Cause

Only backends had removals, and only those that the VIP still listed. Nothing ended the flows of a backend that had been left out.

## Fix

There is a removal for a whole VIP, which `ferry vip remove` logs. And whenever a VIP takes an address that has been in use, the table derives a removal of the flows there that lead to another tenant's hosts. It takes effect once format 8 is finalized, since every node must derive the same table from a change.

## What else was considered

To derive the first removal from the configuration too. A VIP that lists no backend then looks the same whether it is left to drain or is removed.

## Cost

Each slot sweeps its records once when an address is used again.

## Tests

- `a_removed_vip_loses_the_flows_of_backends_that_it_no_longer_listed` in `crates/flows/tests/slot/former_vips.rs`
- `a_vip_that_returns_keeps_its_old_flows_only_if_it_has_the_same_tenant` in `crates/flows/tests/slot/former_vips.rs`
