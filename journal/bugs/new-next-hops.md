+++
status = "open"
severity = "medium"
breaks = ["N19"]
harm = "lost packets"
summary = "Thousands of new next hops stop a worker's packets for seconds."
when = "A change adds thousands of next hops, or an instance starts in a tier that has them."
effect = "Packets are shed, and `ferry status` calls a starting instance cut off."
remedy = "Add a few hundred next hops at a time."
mechanism = "Next hops"
+++

# new-next-hops: thousands of new next hops stopped a worker's packets

## How it showed

In an independent test a file added 8,000 tenants with a next hop each. Every worker was busy for five seconds, and about 10,000 unrelated packets were shed. A starting worker took as long, and `ferry status` told the operator to mend its network.

## Cause

News of one next hop's MTU was applied by a pass over all next hops. And the leader took a worker that had not yet reported for one that no next hop had ever answered.

## Tests

None is written yet.
