+++
status = "open"
severity = "medium"
breaks = ["D62"]
harm = "lost packets"
summary = "An instance that has lost every named tenant's host is not emptied."
when = "All tenants have names, and a serving instance loses its path to all their hosts."
effect = "Its share of their packets is lost until an operator acts."
remedy = "`ferry status` names the next hops. Drain the instance."
+++

# named-side: an instance that has lost every named tenant's host keeps its slots

## How it showed
In an independent test it still had all its slots after 70 s, beside an idle spare.

## Cause
`detector/sides.rs` reads only `edge.routes`, and not the named tenants' routes.

## Fix
None was tried. It should read both.

## Cost
Not known.

## Tests
- `an_instance_that_has_lost_the_hosts_of_all_named_tenants_is_cut_off` in `crates/sim/tests/races/size/destinations.rs`
