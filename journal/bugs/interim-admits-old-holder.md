+++
status = "mended"
+++

# interim-admits-old-holder: a tenant's interim route let a removed tenant's hosts in

## How it showed
In an independent test one tenant had 10.0.0.0/8. Another, with 10.1.0.0/16 behind the same next hop, was removed and went on sending. The first then got the /16 at a new next hop. Up to 50 of the removed tenant's 50 hosts opened flows from the first one's address, and their answers went to its hosts. No release has such interim routes.

## Cause
Until every switch knows a tenant's new next hop, its hosts keep their old one. That gave the tenant a route for the /16 through the shared next hop, and a route for the range itself lifts the check of frames from removed routes.

## Fix
Hosts keep an old next hop only if no other customer has, or is remembered to have had, a narrower route to them. Otherwise the new route comes at once.

## Cost
If a tenant moves such a range to a new next hop, a switch that has yet to hear of it drops the range's packets.

## Tests
- `a_tenant_gets_no_route_through_its_old_next_hop_to_hosts_that_were_anothers` in `crates/protocol/tests/rules/first_steps.rs`
