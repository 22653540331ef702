+++
status = "open"
severity = "medium"
breaks = ["N5", "N12", "D105"]
harm = "wrong answer"
summary = "While a change waits for the switches, a range's old holder can pass as the named tenant that takes the range over."
when = "One change gives a range to a named tenant, and moves another of that tenant's routes to the old holder's next hop. The old holder still sends. It takes no fault."
effect = "The old holder's hosts open flows from the new tenant's address, and the answers then go to the new tenant's hosts."
remedy = "Stop the old holder's traffic before you give its range away."
+++

# interim-peer: a next hop that is admitted during a change lets a range's old holder in

## How it showed
In an independent test, bolt had 10.1.0.0/16 and acme had 10.1.2.0/24. One file removed acme, gave bolt the /24 at a third next hop, and moved bolt's /16 to acme's next hop. While the change waited, 50 of acme's 50 hosts opened flows from bolt's address, in 4 runs of 4. The answers then went to bolt.

## Cause
During the wait, `with_old_next_hops` lists a route's new next hop among the tenant's `peers`, where it speaks for all of the tenant's hosts. The check for removed routes does not refuse them, since the range has a route of its own, and `is_only_wider_hop` skips named tenants.

## Fix
None has been tried. The new next hop should speak only for the hosts of its own route.

## Tests
- `a_tenants_new_next_hop_for_one_route_does_not_admit_the_old_holder_of_another` in `crates/protocol/tests/rules/first_steps.rs`, expected to fail
