+++
status = "mended"
+++

# shared-check: one tenant's router decides a next hop's health for all

## How it showed
In an independent test two tenants, each with its own VNI, had a checked route by next hops 1 and 2. The second tenant's router at 2 stopped answering, and 29 of its 50 flows stayed there.
Then the first tenant's router at 1 stopped too, and all of the second's flows went to its dead router. 1f2b04bf does the same.

## Cause
A worker keeps one state for each next hop's address, and pings it with the VNI, MAC and gateway of the first route that checks it (`Egress::configure_groups`).

## Fix
Each VNI that checks a next hop has a state and probes of its own there (`next_hop/health.rs`). Checked routes in different VNIs no longer share a next-hop group.
The first VNI keeps the next hop's usual probes, and the barrier pings. A route with only one next hop cannot fail over, and adds no probes.

Two rules keep what worked before. If no VNI answers at a next hop, it is dead for all as soon as it is for the first. And a route none of whose routers has ever answered goes by the first VNI.

## Cost
A next hop gets one more ping a second from each worker for each further VNI, and 100 more at most. So with over 100 such VNIs at one next hop, the death of a single router is found later than 1.5 s.
So it can be if more than two die together, since a worker keeps only two of those checks open.
For a minute after a next hop has dropped a ping, the further probes slow to 20 a second from the whole tier, or two from each worker if that is more.

`ferry status` and the metrics still go by the first VNI. The instance's log names a further router that is down.

## Tests
In `crates/protocol/src/next_hop/tests.rs`:
- `each_network_goes_by_its_own_routers_answers`
- `flows_leave_a_dead_router_or_a_dead_next_hop_in_time_and_return`
- `the_death_of_another_networks_router_moves_no_flow_even_for_a_moment`
- `a_network_whose_routers_never_answer_still_leaves_a_dead_next_hop`
