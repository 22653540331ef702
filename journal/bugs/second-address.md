+++
status = "mended"
+++

# second-address: a dual-stack peer's IPv6 address is not bound to its hosts

A peer that was listed by its exact IPv6 address, with no `speaks_for`, on a side whose next hops were all IPv4, could send in the name of any host on that side.

## Cause
This is what is left of [forged-source](forged-source.md). A host may send VXLAN over IPv6 while its route leads to its IPv4 address. Such configurations worked at 8a53ebb8,
and nothing in them says which two addresses belong together. They were kept working.

## Fix
`add_second_addresses` is deleted, so such a peer speaks for nobody until it has a `speaks_for`. The changelog has the step, and a configuration with such a peer draws a warning that names it.

Keeping the exception for a side with a single next hop was considered. It fails when a second tenant, reached over IPv6, loses its route and stays in `edge.peers`: it could then speak for the first.

## Tests
`so_does_an_exact_ipv6_address_that_no_route_names` in `crates/protocol/tests/peers.rs`.
