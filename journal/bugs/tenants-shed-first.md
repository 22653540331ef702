+++
status = "open"
severity = "medium"
breaks = ["D39"]
when = "A tier with named tenants is overloaded from outside, by a flood that is not of SYNs and has very many sources."
effect = "The packets that tenants send are shed before the flood's, and may all be lost while it lasts."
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
None has been tried. The outside could count as one more group. Replies would then be shed before a tenant's flood that is smaller than all replies together, unless each reply counts for the tenant that it goes to.

## Tests
Expected to fail: `a_tenant_is_not_shed_before_a_far_larger_flood_from_outside` in `crates/protocol/src/overload/senders.rs`.
