+++
status = "open"
severity = "low"
breaks = ["D100"]
harm = "lost packets"
summary = "Behind a narrow link that sends no ICMP, large packets that may not be fragmented are lost if only one tenant there answers pings."
when = "A link to a next hop is narrower than the host's and sends no ICMP, and of the tenants behind it only the one that is pinged answers."
effect = "The other tenants' large packets are lost if they may not be fragmented. TCP is spared, since its MSS is lowered."
remedy = "Set the routes' `mtu`."
+++

# narrow-link-one-answers: one tenant's word cannot show that a link is narrow

It is what remains of [narrow-link](narrow-link.md), and was known when that was mended.

## Cause
Take two runs in which the pinged tenant answers only small pings, and no other answers any. In one the link is narrow, and in the other that tenant's own machine drops large pings. The tier receives the same in both.
To refuse the other tenants' large packets is right in the first. In the second it lets one tenant [bar its neighbours' packets](neighbours-mtu.md), as 2c715550 did. So the tier sends them.

## Tests
- Expected to fail: `nor_one_that_may_not_be_fragmented_if_only_the_pinged_tenant_answers` in `crates/protocol/src/next_hop/tests.rs`
