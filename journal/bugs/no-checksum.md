+++
status = "open"
severity = "low"
breaks = ["N58"]
harm = "lost packets"
summary = "Fragments of UDP with no checksum are dropped at a shared address, even if only one tenant has a flow to their server."
when = "UDP with no checksum, such as IPsec through a NAT, reaches a shared address, or one that has had a VIP removed, in fragments. A router makes those of 1,500-byte packets if its tunnel to the tier carries less."
effect = "The packets are dropped, and counted as `fragment_without_checksum`."
remedy = "Let the outside tunnel carry 1,500 bytes, which takes an underlay of 1,550, or give the tenant its own address."
+++

# no-checksum: fragments with no checksum are dropped though no other tenant could be meant

Found by an independent test.

## How it shows

A server sent whole packets of 1,500 bytes with no UDP checksum, and the router fragmented them for a tunnel of 1,450. None of 20 arrived. All did with a checksum, and through the kernel's NAT.

## Cause

This is the price of [server-fragments-mix](server-fragments-mix.md). A later fragment has no ports, so without a checksum nothing shows that it belongs to the first fragment before it, and not to another tenant's datagram.

## What was weighed

| rule | why not |
| --- | --- |
| Pass fragments that come one straight after the other. | If the end of one tenant's datagram and the start of another's are lost together, the switch sees the same bytes as for an honest datagram. |
| Pass them while the switch has seen first fragments for only one port. | The other tenant's first fragment may be the one that was lost. |
| Pass them while only one tenant has a UDP flow between the two addresses. | This is right, and is not built. Those flows may be in any slot, and no switch knows them. Every worker would have to search its tables for the pair, and then refuse other tenants a flow between them for as long as a switch relies on its answer. |

The first two would trade lost packets for one tenant's data in another's datagram.

## Tests

Expected to fail: `fragments_with_no_checksum_reach_the_only_tenant_that_has_a_flow_to_their_server` in `crates/ferry/tests/commands/offload.rs`.
