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
Each VNI whose routes can fail over has a router of its own at each next hop (`next_hop/health.rs`). The first is judged by the next hop's usual pings. Each further one has a path of its own in the same pinger, which carries only probes.
A next hop at which no router answers is left in all VNIs at once.

Commit 9d3d1b0f had the same rule with a second pinger, and was slow to find over two routers that die together. Its tests are kept.
It had been left out because `a_flow_that_fails_over_does_not_overtake_what_is_held_for_order_of_it` lost a packet with it and 09de829f.

That loss came back with this fix, and was traced. It was the race's own, and needed no move. Its flow had timed out during a wait of 15 s, and the server streamed to the old port until it saw the new one.
An added probe that was still on a path of 31 ms put that off by 29 ms. Of the 287 packets for a port with no flow, 205 were refused and 82 were dropped as `rate_limited`, as they should be. The checker counts those as lost.
The race now opens its flow after the wait.

A first version took live routers for dead behind a limit of 100 pings a second, since their repeats crowded each other out. So no router is judged within 250 ms of a sign that its next hop drops pings.

## Cost
A checked next hop gets one more ping a second from each worker for each further VNI, as long as it drops none. One that drops some gets 20 a second from the whole tier, or one from each worker if that is more, and a single dead router is then found later.
A packet of a route that can fail over reads two entries where it read one. That was not timed.

## Tests
In `crates/protocol/src/next_hop/tests.rs`:
- `each_network_goes_by_its_own_routers_answers` failed before.
- `just_those_of_300_tenants_whose_routers_die_leave_their_next_hop_and_in_time`
- `no_flow_leaves_a_next_hop_because_its_tenants_are_more_than_it_answers_pings`
- `the_death_of_another_networks_router_moves_no_flow_even_for_a_moment`
- `a_network_whose_routers_never_answer_still_leaves_a_dead_next_hop`
