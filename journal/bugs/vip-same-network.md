+++
status = "mended"
+++

# vip-same-network: a removed VIP's waiting packets reached its successor in the same network

## How it showed
An independent test froze a switch, and sent it a packet of each of a VIP's 200 open flows. It removed the VIP, added it with other backends on `backends_vni`, and let the switch go on. All 200 reached the new service. 1f2b04bf has this bug too.

## Cause
A node took a VIP to have changed hands only if its backends were in another network.

## Fix
It has also changed hands if it is added after its removal. A VIP that was only left out has not, since its flows are draining.

To count a VIP with none of its former backends as another was tried and taken back. It looks the same as a service that has moved to new servers, whose draining flows would lose packets.

The fix takes effect once format 8 is finalized, since format 7 does not list the removal of a VIP.

## Cost
When such a VIP comes back, each worker asks each switch for a lease out of turn.

What remains is open as [unmended-in-format-7](unmended-in-format-7.md).

## Tests
- `a_packet_that_waits_while_its_vip_is_removed_does_not_reach_the_next_in_the_same_network` in `crates/protocol/tests/rules/tenants.rs`
- `a_vip_that_comes_back_gets_the_waiting_packets_of_its_draining_flows_but_not_of_those_that_were_ended` in `crates/protocol/tests/rules/tenants.rs`
