+++
status = "mended"
+++

# forged-source: a tenant's peer could use any source address

It was mended in two steps. The last section has the second, and those before it tell how things stood after the first.

## How it showed

On the shipped program, the next hop of one tenant sent 200 packets in another tenant's flows, opened 200 flows in that one's name, and 200 more from addresses that had no route. All 600 passed.

## Cause

A switch checked a peer's side, and not whom it spoke for.

## Fix

A peer that is a next hop towards tenants or backends speaks on that side only for the hosts of the routes that name it. Any such route counts, and not only the longest, so a shared gateway speaks for all behind it.
An ICMP error speaks for the host that it is about. The rest is dropped as `wrong_source`, and `ferry config` warns of a change that takes hosts from a next hop.

The simulator showed at once that a switch which is late to hear of a new route then drops the packets of its backends. So such a route is announced to the switches first, and used once all have it.

A peer that loses its last route used to gain the right to speak for everyone. The table now keeps its former routes beside the announced ones, for as long as it is listed. It may speak for the hosts that it had
while those are routed, since its route may have gone to a floating address that it stands behind. Once they are not, it speaks for nobody.

A peer that has never been a next hop on its side is taken as before, and no rule can change that while today's configurations work. Take two tiers that list a prefix and route a tenant through one address of it. In the first that
address floats, and its routers send from their own. In the second the tenant's neighbour has taken a spare address. Configuration, history and packets are the same, so a switch drops both or neither.
Nor does it help to see whether the next hop sends too: a host with two addresses sends from both, and a gateway need not answer markers.
So `edge.peers` must list no spare address that a tenant could take, and a shared gateway must check its own hosts.

## Cost

A look-up for each datagram and a search for each packet at the switch, which were not timed. The table's format changed. Two things that worked no longer do: one-way packets from a host that has no route,
and a next hop that sends for another's hosts. A wider route that names it allows both. A route that gives a next hop more hosts now waits for every switch, reachable or not, as a new peer does.
To remove a peer's last route no longer undoes the adding of its first: it stays bound until it has been off the list, and `ferry config` says so. Beyond 1,024 former routes the oldest peers are forgotten, and may speak for anyone again.
The layout is the same, but one log now gives other tables and other versions. So this build must not share a format with one that lacks the rule.

## Tests

- `a_next_hop_speaks_only_for_the_tenants_and_backends_that_are_routed_through_it` in `crates/protocol/tests/peers.rs`
- `a_shared_gateway_speaks_for_all_behind_it` in `crates/protocol/tests/peers.rs`
- `an_icmp_error_speaks_for_the_host_that_it_is_about` in `crates/protocol/tests/peers.rs`
- `so_do_those_that_come_with_a_new_route_through_an_old_next_hop` in `crates/sim/tests/races/configuration.rs`
- `a_change_that_takes_hosts_from_a_next_hop_that_keeps_others_says_so` in `crates/wire/tests/config.rs`
- `a_gateway_whose_last_route_is_removed_speaks_for_nobody` in `crates/protocol/tests/peers.rs`
- `one_whose_routes_go_to_a_floating_address_speaks_only_for_the_hosts_that_are_listed_for_it` in `crates/protocol/tests/peers.rs`
- `a_former_gateways_new_route_waits_for_every_switch` in `crates/protocol/tests/peers.rs`
- `a_restore_gives_a_former_gateway_nothing` in `crates/protocol/tests/peers.rs`
- `routers_that_hand_a_thousand_routes_to_a_floating_address_lose_none_of_their_hosts` in `crates/protocol/tests/peers.rs`
- `so_does_one_that_takes_the_last_route_from_a_peer_that_stays_listed` in `crates/wire/tests/config.rs`
- `a_peer_that_is_no_next_hop_does_not_speak_for_the_hosts_of_one_that_is` in `crates/protocol/tests/peers.rs`

The same run again: 0 of the 600 passed, and 200 of 200 both from that peer's own hosts and through the shared gateway.
In the case `peers:former`, a gateway that had lost its last route got 200 of 200 forged packets through, and now gets 0.

## What was left

An address in `edge.peers` that has never been a route's next hop may still send in any tenant's or backend's name. So may a gateway that takes a spare address of a listed prefix. One whose last route has gone to another next hop may still send for the hosts that it had. List each gateway by its own address, and take it off the list with its last route.

## Review

A spare address of a listed prefix gets round the rule, so this is no longer called mended. Routers' ICMP errors, answers to markers and the order of a new route were read and found sound, and stock Linux hosts still pass.

"No rule can do both" is true only of configurations as they are written today. The tier could trust a peer that is no next hop only if `edge.peers` names its very address. That would close the spare addresses,
and silence every such router that is listed by a prefix until its operator had rewritten the list. So it is ruled out only by the need to keep those working.

A review of the former routes found two faults, both mended. A restore forgot them. And past the bound a peer lost only some of its routes, so two routers that had handed 1,000 routes to a floating address had half of their hosts' packets dropped.
Such a router still cannot send for hosts that are routed to the floating address later, and only the first change warns of that.

## The rest of the fix
A peer speaks only for the hosts of its routes and of its `speaks_for` list, so a spare address speaks for nobody. The former routes are gone from the table.
A router behind a floating address now needs that list, and the changelog says so. A side with no routes is not checked, since it has no hosts.
