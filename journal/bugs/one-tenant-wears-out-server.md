+++
status = "mended"
+++

# one-tenant-wears-out-server: one tenant could keep all others from a server

## How it showed

In an independent test a tenant held 50,000 of 64,000 ports, and opened and closed 14,000 connections to a second server. Another tenant then opened none of 100 to that server.

## Cause

Rations stopped once a slot was three quarters full. And the rationed ports were one eighth of the slot's, which flows to another server could fill.

## Fix

Where tenants share addresses, the rationed ports are drawn by a hash of port and server, at any fullness: an eighth of them, or a sixteenth in a nearly full slot. A tenant gets at most an eighth of those that are free.

That ends the shutting out, but not every refusal. In the same test the neighbour now opens 85 of 100, where the test asks for 90, because its own ration in so full a slot is small. That remainder is open, as part of [worn-out-server](worn-out-server.md).

Several tenants together [can still use them up](worn-out-server.md): eight in a slot that is half full, and fewer in a nearly full one.

## Cost

Towards one server, a host's pairing gives way an eighth sooner.

## Tests

- `a_tenant_that_holds_most_ports_cannot_wear_out_another_server_for_its_neighbour` in `crates/flows/tests/slot/tenants.rs`
