+++
status = "mended"
+++

# new-next-hops: thousands of new next hops stopped a worker's packets

## How it showed

In an independent test a file added 8,000 tenants with a next hop each. Every worker was busy for five seconds, and about 10,000 unrelated packets were shed. A starting worker took as long, and `ferry status` told the operator to mend its network.

## Cause

News of one next hop's MTU was applied by a pass over all next hops.

## Fix

A worker keeps its next hops in the order of their MTUs, so news of one touches no other. A starting worker is still [called cut off](starting-called-cut-off.md) until it has pinged them all.

## Cost

None.

## Tests

- `news_of_one_next_hops_mtu_touches_no_other_and_keeps_the_least_right` in `crates/protocol/src/next_hop/egress.rs`
