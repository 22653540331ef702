+++
status = "open"
severity = "medium"
breaks = ["D39"]
harm = "security"
summary = "A widely spread flood gets large tenants' packets shed before its own."
when = "A tier with named tenants is overloaded from outside, by a flood that is not of SYNs, has very many sources, and is spread over many public addresses."
effect = "The packets that large tenants send are shed before the flood's, and may all be lost while it lasts."
remedy = "Filter the flood upstream, or scale out."
+++

# tenants-shed-first: tenants are shed before a forged flood from outside

## How it showed
A review found it by reading, and a unit test confirms the ranking. The loss has not been measured on a tier.

## Cause
Once a named tenant has packets in a queue, each tenant's packets count as one sender. Packets from outside still count by their sources. So a tenant with a tenth of the queue outweighs each
source of a flood that has the rest, and gets the shorter deadline. The heaviest sender loses everything before the next loses anything. Without named tenants, all would lose alike.

For the same reason, an ordinary overload falls on what the largest tenant sends before it touches the replies of many servers.

## Fix
A flood of one address is mended. Beside named tenants, all the packets of one protocol that rare sources send to one public address count as one sender, as a tenant's do. See [the decision](../decisions/floods-and-crowded-hosts.md).

A flood that is spread over many public addresses counts only once it is most of the queue, and then as a quarter of it at most. A tenant with a fifth of the queue is still shed before a flood of 16 addresses that has the rest.

## Tests
Expected to fail: `nor_before_one_that_is_spread_over_the_public_addresses` in `crates/protocol/src/overload/senders.rs`. The test before it has the flood of one address, and passes.
