+++
status = "open"
severity = "medium"
breaks = ["D99"]
harm = "wrong answer"
summary = "Packets for a removed VIP that wait in a stalled switch can reach the next service at its address."
when = "A switch stalls while a VIP is removed and then added with other backends in the same network."
effect = "The new backends get packets of the old service's flows."
remedy = "See that every switch is running and has the removal before the address is used again."
+++

# vip-same-network: a removed VIP's waiting packets reach its successor in the same network

## How it showed
An independent test froze a switch, and sent it a packet of each of a VIP's 200 open flows. It removed the VIP, added it with other backends on `backends_vni`, and let the switch go on. All 200 reached the new service. None does if the new VIP is a tenant's. 1f2b04bf has this bug too.

## Cause
By a reading of the code, `Holders::follow_vips` in `protocol/src/holders.rs` compares only the backends' networks, and ignores `Removal::Vip`.

## Fix
None was tried. A VIP's removal could count as a change of its holder.

## Cost
Not known.

## Tests
- `a_packet_that_waits_while_its_vip_is_removed_does_not_reach_the_next_in_the_same_network` in `crates/protocol/tests/rules/tenants.rs`
