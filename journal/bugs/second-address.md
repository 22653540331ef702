+++
status = "open"
severity = "low"
breaks = ["D21"]
when = "A peer is listed by its exact IPv6 address, with no `speaks_for`, on a side whose next hops are all IPv4."
effect = "It can send in the name of any host that is routed on that side."
remedy = "Give it a `speaks_for` list."
+++

# second-address: a dual-stack peer's IPv6 address is not bound to its hosts

## Cause
This is what is left of [forged-source](forged-source.md). A host may send VXLAN over IPv6 while its route leads to its IPv4 address. Such configurations worked at 8a53ebb8,
and nothing in them says which two addresses belong together. They were kept working.

## Fix
Delete `add_second_addresses` in `crates/wire/src/sources.rs`, and have those configurations add `speaks_for`.

## Tests
Expected to fail: `so_does_an_exact_ipv6_address_that_no_route_names` in `crates/protocol/tests/peers.rs`.
