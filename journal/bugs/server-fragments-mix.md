+++
status = "mended"
+++
# A switch could join an outside server's fragments for two tenants

Found by an independent test.

## How it showed

A Linux server sent 2,000 datagrams of 2,000 bytes a second, from 100 sockets, to two tenants on one address. The router lost 1%. In 30 s, 4 datagrams reached a host with the other tenant's bytes and a wrong checksum. Without checksums 6 did, and 3 reached the application.

## Cause

Each socket counts its own identifications, so they collide. The switch checked a reassembled packet only if it was [hairpinned](hairpin-fragments-mix.md).

## Fix

It checks the checksum of every reassembled IPv4 packet for the tier's addresses. UDP that has none is dropped if over 64 other fragments between the same hosts came between two of its own, which is Linux's rule. By arithmetic that makes the test's wrong joins 60 times rarer.

That narrowed the fault and left it open. So reassembled UDP with no checksum is now dropped at every address that tenants share, and counted as `fragment_without_checksum`.
Those are the pool's addresses that are no tenant's own, and any address at which UDP VIPs lead to two tenants. To drop all fragments there was rejected, since fragmented DNS and IKE would fail.
In the other direction nothing need be dropped: a worker gives such a datagram a checksum before it fragments it, so that its server can tell.

## What is left

A later fragment has no ports. Take one run in which it belongs to the first fragment before it, and one in which two fragments between them were lost. If the checksum fits both, as it does for one wrong join in 65,536, every byte that the tier sees is the same. So any NAT joins them in the second run, or drops an honest packet in the first.

An address that has become a tenant's own [counts as shared](own-address-fragments.md) while it has others' flows.

For hairpinned packets the tier is also the sender, and a wrong join must match a hash of 16 bits as well as the sum. IPv4 has no other field that every fragment carries and routers leave alone. A longer hash after the payload would reach the receiver whenever a router reassembled the packet itself. To divide the identifications among tenants would leave each of thousands too few for its own packets.

## Cost

A pass over each reassembled packet, and a step in a small map for each fragment. Neither was timed.
A server that sends large UDP without checksums, as IPsec through a NAT may, reaches only tenants that have an address of their own.

## Tests

- `a_servers_fragments_for_two_tenants_are_not_joined` in `crates/protocol/tests/rules/ingress/fragments.rs`
- `fragments_may_come_as_far_apart_as_linux_allows_and_no_further` in `crates/protocol/tests/rules/ingress/fragments.rs`
- `fragments_are_refused_and_counted_only_if_they_have_no_checksum_and_tenants_share_their_address` in `crates/protocol/tests/rules/ingress/fragments.rs`
- `nor_are_two_that_come_together_with_one_identification_and_no_checksum` in `crates/protocol/tests/rules/ingress/fragments.rs`
