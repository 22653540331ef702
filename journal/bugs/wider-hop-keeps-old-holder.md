+++
status = "mended"
+++

# wider-hop-keeps-old-holder: a range's last holder was let in by a wider route through its next hop

## How it showed
In an independent test 10.1.2.0/24 went to another next hop and MAC address. The old next hop also had 10.0.0.0/8. All 50 of the old holder's hosts went on opening flows, and the answers went to the new holder. 1f2b04bf has this bug too.

## Cause
A peer speaks for all the hosts of its routes, even where a longer route leads elsewhere. And the new holder's route lifted the check of frames from removed routes, whichever peer sent them.

## Fix
From format 8 on, the check stays for a peer that only a wider route admits. To admit peers by the longest route alone was rejected, since it would drop the traffic of hosts that send through one router and receive through another.

## Cost
One more lookup for a frame that has a removed route's MAC address and source.

What remains is open as [unmended-in-format-7](unmended-in-format-7.md).

## Tests
- `the_last_holder_does_not_get_in_by_a_wider_route_through_its_next_hop` in `crates/protocol/tests/rules/hand_overs.rs`
