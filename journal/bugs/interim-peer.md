+++
status = "mended"
+++

# interim-peer: a next hop that is admitted during a change lets a range's old holder in

## How it showed
In an independent test, bolt had 10.1.0.0/16 and acme had 10.1.2.0/24. One file removed acme, gave bolt the /24 at a third next hop, and moved bolt's /16 to acme's next hop. While the change waited, 50 of acme's 50 hosts opened flows from bolt's address, in 4 runs of 4. The answers then went to bolt.

## Cause
During the wait, `with_old_next_hops` lists a route's new next hop among the tenant's `peers`, where it speaks for all of the tenant's hosts. The check for removed routes does not refuse them, since the range has a route of its own, and `is_only_wider_hop` skips named tenants.

## Fix
The new next hop is no longer made a peer. The table announces it for the routes that are to get it, and it speaks for their hosts alone.

## Cost
A few bytes in the table for each route that moves, while the change waits.

## Tests
- `a_tenants_new_next_hop_for_one_route_does_not_admit_the_old_holder_of_another` in `crates/protocol/tests/rules/first_steps.rs`
