# forged-source: a tenant's peer could use any source address

**Partly mended.**

## How it showed

On the shipped program, the next hop of one tenant sent 200 packets in another tenant's flows, opened 200 flows in that one's name, and 200 more from addresses that had no route. All 600 passed.

## Cause

A switch checked a peer's side, and not whom it spoke for.

## Fix

A peer that is a next hop towards tenants or backends speaks on that side only for the hosts of the routes that name it. Any such route counts, and not only the longest, so a shared gateway speaks for all behind it.
An ICMP error speaks for the host that it is about. The rest is dropped as `wrong_source`, and `ferry config` warns of a change that takes hosts from a next hop.

The simulator showed at once that a switch which is late to hear of a new route then drops the packets of its backends. So such a route is announced to the switches first, and used once all have it.

A peer that is no next hop on its side is taken as before. A gateway may well send from another address than the one that it listens on, and to drop those packets would break tiers that work today.
No rule can do both. A pair of routers that listen on a floating address and send from their own has the same configuration, and sends the same packets, as a tenant that has taken a spare address. The same goes for
a next hop whose last route has been given to such a floating address. To learn a gateway's addresses from its answers to markers was considered, but a gateway need not answer, and an answer reaches only one switch.
So `edge.peers` must list no spare address that a tenant could take, and a shared gateway must check its own hosts.

## Cost

A look-up for each datagram and a search for each packet at the switch, which were not timed. The table's format changed. Two things that worked no longer do: one-way packets from a host that has no route,
and a next hop that sends for another's hosts. A wider route that names it allows both. A route that gives a next hop more hosts now waits for every switch, reachable or not, as a new peer does.

## Tests

- `a_next_hop_speaks_only_for_the_tenants_and_backends_that_are_routed_through_it` in `crates/protocol/tests/peers.rs`
- `a_shared_gateway_speaks_for_all_behind_it_and_a_peer_that_is_no_next_hop_for_anyone` in `crates/protocol/tests/peers.rs`
- `an_icmp_error_speaks_for_the_host_that_it_is_about` in `crates/protocol/tests/peers.rs`
- `so_do_those_that_come_with_a_new_route_through_an_old_next_hop` in `crates/sim/tests/races/configuration.rs`
- `a_change_that_takes_hosts_from_a_next_hop_that_keeps_others_says_so` in `crates/wire/tests/config.rs`
- `a_peer_that_is_no_next_hop_does_not_speak_for_the_hosts_of_one_that_is` in `crates/protocol/tests/peers.rs`, expected to fail

The same run again: 0 of the 600 passed, and 200 of 200 both from that peer's own hosts and through the shared gateway.

## Known issue

An address in `edge.peers` that is no route's next hop may still send in any tenant's or backend's name. So may a gateway that takes a spare address of a listed prefix, or whose last route has been removed. List each gateway by its own address, and take it off the list with its last route.

## Review

A spare address of a listed prefix gets round the rule, so this is no longer called mended. Routers' ICMP errors, answers to markers and the order of a new route were read and found sound, and stock Linux hosts still pass.

"No rule can do both" is true only of configurations as they are written today. The tier could trust a peer that is no next hop only if `edge.peers` names its very address. That would close the spare addresses,
and silence every such router that is listed by a prefix until its operator had rewritten the list. It was not tried, so this is a fix that is left, and not one that is impossible.
