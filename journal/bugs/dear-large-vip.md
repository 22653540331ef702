+++
status = "open"
severity = "low"
breaks = ["N23"]
harm = "security"
summary = "A modest rate of SYNs at a VIP with tens of thousands of backends overloads a worker, and other tenants lose packets."
when = "One VIP has about 32,768 backends, and a worker gets some 15,000 new flows a second for it."
effect = "The worker is overloaded, and sheds the packets of heavier senders first."
remedy = "Keep a VIP to a few thousand backends."
+++
# dear-large-vip: each new flow at a VIP hashes all its backends

## How it showed
In an independent test one VIP had 32,768 backends, and got 15,000 SYNs a second. The worker went from 24% to 100% busy, and a tenant lost 12% and 19% of its packets. With 4,000 backends and 50,000 SYNs, only SYNs were shed.

## Cause
`choose` in `crates/flows/src/balance.rs` is rendezvous hashing, which draws once for each backend. Shedding goes by packets, and not by what they cost.

## A fix to try
Choose among groups of backends first. That gives clients with affinity other backends once, so it needs a new format. A limit on a large VIP's new flows would need none, but would refuse them while the worker has time to spare. Neither has been tried.

## Tests
- Expected to fail: `a_new_flow_at_the_largest_vip_takes_no_more_draws_than_at_one_of_4096_backends` in `crates/flows/src/balance.rs`
