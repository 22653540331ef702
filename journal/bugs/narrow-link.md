+++
status = "mended"
+++

# narrow-link: behind a narrow link, a scale lost tenants' large packets

The fix of [neighbours-mtu](neighbours-mtu.md) brought it, and no release had it.

## How it showed
In an independent test, ten tenants were behind a link of 1,400 bytes that sent no ICMP. After `ferry scale`, the moved flows of nine lost every large packet, each tenant for 8 s longer than the last. A tenant that answered no pings lost them for good.

## Cause
Each network but the pinged one began with the host's MTU, and was lowered only to a size that it had answered itself. Its search began with its first large packet.

## Fix
A network's packets are fragmented, and its MSS is lowered, to the largest size that some network behind that next hop has had answered. That harms nobody, whoever drops the pings.
A packet that may not be fragmented is refused for that size only if two networks have found the link narrow, so one tenant still cannot bar another's packets.
Three other networks are searched as soon as the pinged one has found less than the host says, so a spare knows before it has any packet.

## Cost
A tenant that drops large pings can have a neighbour's packets fragmented, until some other network has had a large ping answered.
Packets that may not be fragmented are still lost in the five seconds or so that the second search takes, and [for good](narrow-link-one-answers.md) if only one network behind the link answers pings.

## Tests
- `a_worker_that_is_given_slots_loses_no_tenants_first_large_packet_at_a_narrow_link` in `crates/protocol/src/next_hop/tests.rs`
