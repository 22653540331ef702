+++
status = "mended"
+++

# shared-drain: removing one VIP broke the drain of another that had the same backend

## How it showed

An independent test left a tenant's backend out of one VIP, and removed a second VIP that also had it. All 30 flows of the first stopped, and the UDP answers left from a pool address.

## Cause

The table remembered retired ports without their VIP, and forgot one as soon as any VIP listed it, even as gone. Switches then took the backend's answers for calls out.

## Fix

A port is no longer forgotten when a backend is gone. See [removed-forward-blocks-port](removed-forward-blocks-port.md). It takes effect once format 8 is finalized, since every node must derive the same table from a change.

## Tests

- `a_backend_drains_from_one_vip_though_it_is_removed_from_another` in `crates/flows/tests/slot/former_vips.rs`
