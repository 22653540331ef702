+++
status = "mended"
+++
# After a failover, a late answer could reach another tenant's lookup that had the same identifier

Found by a reading of the fix of [late-answer-failover](late-answer-failover.md).

## How it showed

In a test of slots, lookups with one identifier used up a public address's ports towards one DNS VIP, and the balancer's slots failed over. 1,000 other sockets then asked a second VIP with the same backend, and the backend repeated its old answers. All 1,000 got one.

## Cause

The balancer's notes of identifiers die with its slot. The NAT kept the port from other VIPs, but only until the ports that it would try first were used up.

## Fix

The NAT holds each identifier down towards all VIPs, or the whole port if a flow had more identifiers than its record holds. A port that has lately asked one VIP goes to another's lookup only under a new identifier, and the NAT passes that flow no answer with an old one.
A VIP at another port counts too, if it shares a backend with one at port 53 or 123. If the NAT's own slot dies, its successor uses other ports, since it has one order towards all these VIPs.

This takes effect [once format 8 is finalized](unmended-in-format-7.md). A client outside the tier [can still get](late-answer-other-vip.md), after a failover, a late answer to its own port's earlier query at another VIP, if it repeats the identifier.

## Cost

By arithmetic. Clients with one fixed identifier share 330 lookups a second for each public address among all the tier's DNS VIPs, where each VIP had as many. Other UDP to those VIPs shares that too. Each hairpinned lookup leaves 9 more bytes for each identifier, for two minutes.

## Tests

- `nor_does_a_late_answer_reach_another_tenants_lookup_that_has_its_identifier` in `crates/flows/tests/slot/queries.rs`
