+++
status = "mended"
+++

# neighbours-mtu: one tenant's machine set the MTU for every tenant on its hypervisor

Found by an independent test.

## How it showed

Two tenants' machines were bridged to their VNIs behind one next hop, and the first got the tier's pings. When it set its card's MTU to 1,300, no packet of 1,400 bytes reached the other. With a firewall it took the MTU below IPv6's least.

## Cause

Probes go through one route's network, and a worker applied what they found to all routes of the next hop.

## Fix

What probes find through a tenant's network holds only for that tenant. Another network keeps the host's figure, and gets a search of its own once it has a packet that the first tenant's MTU would not pass.
Without that search, a narrow link that sends no ICMP would have been found for one tenant only.

## Cost

That [lost packets](narrow-link.md), and has since been changed. Behind such a link, a worker found the MTU for each further network about five seconds after its first large packet, and they took turns. Their large packets were lost meanwhile. A move passed on only the pinged network's figure.
Nothing changes where the pings go to the outside or to backends, or where they find no less than the host says.

## Tests

- `a_tenant_that_drops_large_pings_lowers_only_its_own_mtu` in `crates/protocol/src/next_hop/tests.rs`
- `a_narrow_link_is_found_for_every_tenant_behind_it` in `crates/protocol/src/next_hop/tests.rs`
