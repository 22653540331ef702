+++
status = "open"
severity = "medium"
breaks = ["D19"]
harm = "outage"
summary = "One tenant's router decides a next hop's health for every tenant that checks it."
when = "Routes in several VNIs have `health_check` and share a next hop, and one VNI's router there stops answering."
effect = "If that VNI is the one that is pinged, the others' flows leave a sound next hop, perhaps for a dead one. Otherwise its own flows stay on the dead router."
remedy = "Give each checked VNI's next hops addresses of their own."
+++

# shared-check: one tenant's router decides a next hop's health for all

## How it showed
In an independent test two tenants, each with its own VNI, had a checked route by next hops 1 and 2. The second tenant's router at 2 stopped answering, and 29 of its 50 flows stayed there.
Then the first tenant's router at 1 stopped too, and all of the second's flows went to its dead router. 1f2b04bf does the same.

## Cause
A worker keeps one state for each next hop's address, and pings it with the VNI, MAC and gateway of the first route that checks it (`Egress::configure_groups`).

## Fix
Each checked VNI at a next hop needs probes and a state of its own, apart from the barrier pings that order a move, and within the next hop's limit on pings.

Commit 9d3d1b0f has such a fix, though it is slow to find over two routers that die together.
It is not merged, because that commit and 09de829f together make `a_flow_that_fails_over_does_not_overtake_what_is_held_for_order_of_it` lose a packet, and that loss has not been traced.

## Tests
- `each_network_goes_by_its_own_routers_answers` in `crates/protocol/src/next_hop/tests.rs`, expected to fail
