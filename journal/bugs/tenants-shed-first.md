+++
status = "open"
severity = "low"
breaks = ["D39"]
harm = "security"
summary = "A widely spread flood that looks like downloads gets large tenants' packets shed before its own."
when = "A tier with named tenants is overloaded from outside, by a flood that is not of SYNs, has very many sources, is spread over many public addresses, and has under about three times the packets that the inside sends in the same protocol."
effect = "The packets that large tenants send are shed before the flood's, and may all be lost while it lasts."
remedy = "Filter the flood upstream, or scale out."
+++

# tenants-shed-first: tenants are shed before a forged flood from outside

## How it showed
A review found it by reading, and a unit test confirms the ranking. The loss has not been measured on a tier.

## Cause
Once a named tenant has packets in a queue, each tenant's packets count as one sender. Packets from outside counted only by their sources. So a tenant with a tenth of the queue outweighed each
source of a flood that had the rest, and got the shorter deadline. The heaviest sender loses everything before the next loses anything. Without named tenants, all would lose alike.

For the same reason, an ordinary overload falls on what the largest tenant sends before it touches the replies of many servers.

## Fix
A flood of one address is mended. Beside named tenants, all the packets of one protocol that go to one public address count as one sender, as a tenant's do, whatever their sources. See [the decision](../decisions/floods.md#the-wait).

So is a large flood of many addresses, and one in a protocol that the inside sends little of. Beside named tenants, the rare sources of one protocol count as one sender as far as the outside's packets are more than twice the inside's, since those cannot all be replies.
A tenant with a fifth of the queue now goes after a flood of 16 addresses that has the rest.

## What is left
A download has about two packets for each acknowledgement. A switch keeps no flows, so a flood that is no larger can be, packet for packet, the replies of many servers to many light tenants.
To shed it first would then shed those tenants' replies before the packets of one heavy tenant, which breaks the same promise. Only a worker can tell the two apart, and it does not tell the switches what it refuses. That has not been tried.

## Cost
In an overload of a tier with named tenants, a one-way service with very many clients counts as one sender, over all its addresses.

## Tests
`nor_before_one_that_is_spread_over_the_public_addresses` and `a_spread_flood_of_the_tenants_own_protocol_goes_first_too` in `crates/protocol/src/overload/senders.rs`.

Expected to fail: `so_does_one_of_only_twice_the_tenants_packets` in `crates/protocol/src/overload/senders.rs`.
