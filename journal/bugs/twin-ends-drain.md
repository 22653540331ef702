+++
status = "open"
severity = "medium"
breaks = ["N31", "N25"]
harm = "lost packets"
summary = "Removing a TCP VIP ends another tenant's draining UDP flows at the same address and port."
when = "A UDP VIP has been left out of the configuration and drains, and a TCP VIP at its address and port is removed with `vip remove`."
effect = "All the draining UDP flows end, even if they are another tenant's."
remedy = "Let the drain finish before removing the other VIP."
+++
# Removing a TCP VIP ends another tenant's draining UDP flows at the same address and port

Found by an independent test. It is not new: 1f2b04bf has it too.

## How it showed

`vip remove ADDRESS/tcp` of one tenant's VIP ended all 50 of another tenant's draining UDP flows at that address. With the VIPs on different ports they went on.

## Cause

This is from a reading of the code. `ended_protocols` in `crates/wire/src/removal.rs` ends both protocols unless the configuration lists a VIP for the other. It ignores tenants, and VIPs that were left out and still drain.

## A fix to try

None has been tried. End the other protocol's flows only if they were the removed VIP's own.

## Tests

`removing_a_tcp_vip_spares_another_owners_draining_udp_at_its_address` in `crates/flows/tests/slot/reaching.rs` is expected to fail.
