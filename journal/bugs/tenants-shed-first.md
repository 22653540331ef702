+++
status = "mended"
+++

# tenants-shed-first: tenants are shed before a forged flood from outside

## How it showed
A review found it by reading, and a unit test confirms the ranking. The loss has not been measured on a tier.

## Cause
Once a named tenant has packets in a queue, each tenant's packets count as one sender. Packets from outside still count by their sources. So a tenant with a tenth of the queue outweighs each
source of a flood that has the rest, and gets the shorter deadline. The heaviest sender loses everything before the next loses anything. Without named tenants, all would lose alike.

For the same reason, an ordinary overload falls on what the largest tenant sends before it touches the replies of many servers.

## Fix
Beside named tenants, all the packets of one protocol that rare sources send to one public address count as one sender, as a tenant's do. See [the decision](../decisions/floods-and-crowded-hosts.md).

A flood that is spread over many public addresses counts only once it is most of the queue, and then as a quarter of it at most. A tenant with more than that is still shed first.

## Tests
`a_tenant_is_not_shed_before_a_far_larger_flood_from_outside` in `crates/protocol/src/overload/senders.rs`.
