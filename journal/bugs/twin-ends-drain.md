+++
status = "mended"
+++

# twin-ends-drain: removing a TCP VIP ended another VIP's draining UDP flows at the same address and port

## How it showed
In an independent test `vip remove ADDRESS/tcp` of one tenant's VIP ended all 50 of another tenant's draining UDP flows at that address. 1f2b04bf has this bug too.

## Cause
A VIP may still have flows of a protocol that it no longer takes, and nothing recorded whether it does. So a removal ended both protocols, unless the configuration listed a VIP for the other.

## Fix
From format 8 on, the table lists the VIPs that have ceased to take a protocol. Only their removal, or that of their backends, ends both. To compare tenants was rejected, since one tenant may have both VIPs.

Format 7 kept no such record. So at the finalization, every VIP of one protocol that is alone at its address is taken to have had both.

## Cost
One entry in the table for each such VIP.

## Tests
- `removing_a_tcp_vip_spares_another_owners_draining_udp_at_its_address` in `crates/flows/tests/slot/reaching.rs`
- `a_tcp_vip_takes_the_udp_flows_at_its_address_with_it_only_if_they_were_its_own` in `crates/protocol/tests/rules/edits.rs`
