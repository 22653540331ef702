+++
status = "open"
severity = "low"
breaks = ["D105", "N59", "N1"]
harm = "wrong answer"
summary = "After a failover, with ports short, a late answer can reach another tenant's lookup that has the same identifier."
when = "Two DNS or NTP VIPs share a backend, and tenants make about 200 or more lookups a second at them for each public address. An instance dies, and the backend then answers an earlier lookup late or twice. The port's new lookup is at the other VIP, and has the same identifier or more than three."
effect = "One tenant receives the answer to another tenant's lookup."
remedy = "Give each VIP a backend address or port of its own."
+++
# After a failover, a late answer can reach another tenant's lookup that has the same identifier

Found by a reading of the fix of [late-answer-failover](late-answer-failover.md), of which this is what is left.

## Cause

The balancer's notes of identifiers die with its slot. The NAT keeps the port from other VIPs, but only until the ports that it would try first are used up. The rate in the header is by arithmetic, for a pool that has little else in it. A record holds three identifiers, so a flow that has had more passes any answer.
Until format 8 is finalized the NAT's part is not in force, and any rate will do.

## A fix to try

Hold each identifier down in the NAT's slot towards all VIPs, and filter the new flow's answers there. Clients with one fixed identifier would then share 330 lookups a second for each address among all VIPs.

## Tests

`nor_does_a_successor_pass_one_that_has_the_new_lookups_identifier` in `crates/flows/tests/slot/queries.rs` shows the balancer's part, and is expected to fail.
