+++
status = "mended"
+++

# stalled-packets-change-tenant: a packet that has waited is taken for the next tenant's

## How it showed
An independent test froze a switch while one tenant was removed and another got its VNI and range. The old tenant's 2,000 waiting queries opened flows as the new one, which got the answers.
A freeze of 1.5 s around one change of configuration was enough (brief-stall-changes-tenant).

## Cause
A packet got its tenant from the routes of the moment at which it was read, and a switch that wakes reads the new table first.

A reading of the code found the same mistake wherever else a packet waits. All holders of a range in `edge.routes` have one number, so nothing protected them on a link, in a worker's socket or hold,
among fragments, or among the translated packets that a move keeps back. Nor did anything keep a client's waiting packet from a VIP's next tenant.

## Fix
Each node notes when it learned that a range or a VIP had changed hands (`holders.rs`). A packet passes only if it had the same holder at its arrival.

To go by removals alone was considered. It misses what the old tenant sends after its removal, to a switch that then stalls until the range is given away. To drop all that arrived before any change
would lose other tenants' packets.

## Cost
One comparison for each packet at a switch, and for each on a worker's slow path. A switch keeps a second entry for each route to tenants.
A new tenant's packets are dropped if they reached a switch before it had that tenant, as a switch that had not stalled would have dropped them.

A worker knows a packet's arrival only to 134 ms. So it asks every switch at once how long its oldest packet has waited. In an idle tier that settles it. In a busy one, the next holder of a VIP
or of a range in `edge.routes` may lose what it sends in the first 134 ms.

## Tests
- `a_packet_that_waits_while_its_range_changes_hands_is_not_taken_for_the_next_holders` in `crates/protocol/tests/rules/tenants.rs`
- `a_packet_that_waits_while_its_tenant_only_rearranges_its_routes_passes` in `crates/protocol/tests/rules/tenants.rs`
- `a_packet_that_waits_while_its_vip_changes_hands_does_not_reach_the_next_holder` in `crates/protocol/tests/rules/tenants.rs`
- `a_fragment_from_the_last_holder_of_an_unnamed_range_joins_no_packet_of_the_next` in `crates/protocol/tests/rules/tenants.rs`

No test reaches the packets that a move keeps back.
