+++
status = "mended"
+++

# unplugged-with-its-switches: a switch's answers show nothing if they never leave the host

It was left over from [unplugged-switch](unplugged-switch.md).

## How it showed
In an independent test with the default settings, 200 of 200 DNS sockets had other ports after 12 s, and 155 after 7 s. None had when the switch was killed for as long.

## Cause
A worker took a switch's answers for proof that its host was receiving.

## Fix
The switch watches its host's links ([the decision](../decisions/idle-time.md#whether-the-router-has-a-route)). While one is down it reports that packets may be lost, and counts as no route until packets have come by another. The test above then had no socket remapped, with one switch or with three.

[A virtual link that has none of the switch's addresses](unwatched-edge.md) is still not watched. If every node is on that host, a fault beyond its own link still shows on none. It looks just like clients that have fallen silent, as it does to any NAT.

## Cost
A card that loses its carrier counts as a loss at that switch for up to 33 s, even if the host has other links. If no packet reaches the switch meanwhile, lookups keep their ports in the whole tier, as after a switch's death. In an independent test with 1,200 lookups a second to one server, a third were refused, over 20 s.

## Tests
- `and_after_their_hosts_have_lost_their_links_for_any_time` in `crates/sim/tests/races/lost_packets.rs`
- `a_link_that_stays_down_keeps_no_flow_once_packets_have_come_by_another` in `crates/sim/tests/races/lost_packets.rs`
