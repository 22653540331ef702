+++
status = "mended"
+++

# other-protocol: a forward of TCP broke its host's UDP from the same port

## How it showed

Two independent tests forwarded TCP to port 5060 of a host that had UDP flows from it. None of those passed any more, nor did new ones. One of them named this forward-breaks-flows.

## Cause

Listed ports had no protocol.

## Fix

They have one. A VIP that ceases to take a protocol keeps those flows, as if their backend had been left out. Translated flows from a new backend's port in the VIP's own protocol cannot go on, so they are now ended and their ends told. It takes effect once format 8 is finalized, since every node must derive the same table from a change.

## Cost

Each slot sweeps its records once when a listed port is added.

## Tests

- `a_forward_ends_the_translated_flows_from_its_port_in_its_own_protocol_only` in `crates/flows/tests/slot/former_vips.rs`
- `a_vip_that_ceases_to_take_udp_keeps_those_flows_even_through_an_upgrade` in `crates/flows/tests/slot/former_vips.rs`
