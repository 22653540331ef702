+++
status = "mended"
+++

# removed-vip-streams: a removed backend's UDP reached its old clients from a port of the pool

## How it showed

An independent test removed a VIP, or only its backend, while that tenant's host streamed UDP to 20 clients. Every stream went on, from a pool address.

## Cause

A port ceased to be a backend's as soon as that was gone, so its packets went to slots that knew nothing of the ended flows.

## Fix

They [still go to the client's slot](removed-forward-blocks-port.md), which refuses them until the stream has been silent for a timeout. It takes effect once format 8 is finalized, since every node must derive the same table from a change.

## Cost

For that long the host cannot call the same client's address and port from that port.

## Tests

- `a_removed_backends_stream_does_not_reach_its_client_from_the_pool` in `crates/flows/tests/slot/former_vips.rs`
