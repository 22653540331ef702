+++
status = "mended"
+++

# tenant-arp: a named tenant's Linux host cannot find its gateway

## How it showed
In an independent test a stock host with an empty neighbour table lost its first 3 to 12 queries, in ten starts of ten.

## Cause
The tier pings a host's underlay address inside the tunnel. To answer, Linux asks for its gateway from that address. The switch found the tenant by the sender's route, found none, and stayed silent.
The host's own packets waited behind the same unresolved entry.

## Fix
The switch finds the tenant by the VNI, the next hop and the MAC address, as it did for IPv6. The sender's route decides only among several such tenants, or if there is none. It costs nothing.

## Tests
- `a_tenants_host_that_asks_from_its_underlay_address_is_answered` in `crates/protocol/tests/rules/tenants.rs`
