+++
status = "mended"
+++

# oversize-bundle: edge bundles exceed the path's MTU

## How it showed
An independent test used `bundled = true` on a path of 1,500 bytes that sends no ICMP. Two packets in a hundred were lost, uncounted. Where the next hop answered no large echo and the route had `mtu = 1450`, four in ten were.

## Cause
A probe was sized for VXLAN's 22 bytes of headers, but left in a bundle with 10. So it vouched for 12 bytes more than it had. And the route's `mtu` limited each packet, but not the bundle.

## Fix
A probe is sized for the framing that it leaves in. A bundle is no larger than a VXLAN datagram with a packet of the least `mtu` of the routes that send bundles to that next hop. Such routes now send more, smaller bundles.

## Tests
- `bundles_fit_the_mtu_that_probes_have_found` in `crates/protocol/src/next_hop/tests.rs`.
- `bundles_fit_their_routes_mtu` in `crates/protocol/src/next_hop/tests.rs`.
