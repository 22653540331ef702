+++
status = "mended"
+++

# nested-overlay: a tenant's own overlay carried no TCP

## How it showed

Over a virtual link, a tenant's VXLAN through the NAT carried pings and no TCP. The far end counted bad checksums, and Ferry counted nothing.

## Cause

The checksum that Linux had left to the card was inside the tenant's tunnel, and the switch looked only at the first.

## Fix

The switch finishes the innermost checksum. [The decision](../decisions/in-a-cards-place.md) says how it finds that.

## Tests

- `a_hosts_own_overlay_carries_tcp_and_udp` in `crates/ferry/tests/commands/offload.rs`
- `generated_packets_become_the_very_bytes_that_the_kernel_makes_of_them` in `crates/wire/tests/offload.rs`
