+++
status = "open"
severity = "medium"
breaks = ["N5", "N12", "D105"]
harm = "wrong answer"
summary = "While a change waits for the switches, a new wider route can let a range's old holder pass as the default tenant."
when = "One change gives a named tenant's range, which lies within another's, to a route in `edge.routes`, and adds a wider route through the old holder's next hop. The old holder still sends. It takes no fault."
effect = "The old holder's hosts open flows as the default tenant, and the answers go to the range's new holder."
remedy = "Add the wider route first, in a change of its own."
+++

# announced-wider: a wider route that is only announced admits a range's old holder

## How it showed
In an independent test, acme had a /24 within bolt's /16. One file gave the /24 to the default tenant at another next hop, and added 10.0.0.0/8 at acme's. In two runs, at least 23 and 25 of acme's 50 hosts opened flows as the default tenant while the change waited. The answers went to the new holder. None opened if the /8 was there beforehand.

## Cause
`fit_around` puts the /24 in force at once, and the announced /8 already lets its next hop speak for those hosts. `RemovedRoutes::new` learns the next hops of wider routes from `edge.routes` alone, so it does not refuse them.

## Fix
None has been tried. It should take the announced routes into account too.

## Tests
- `a_wider_route_that_is_only_announced_does_not_admit_a_ranges_old_holder` in `crates/protocol/tests/rules/first_steps.rs`, expected to fail
