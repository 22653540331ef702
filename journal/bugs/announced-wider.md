+++
status = "mended"
+++

# announced-wider: a wider route that is only announced admits a range's old holder

## How it showed
In an independent test, acme had a /24 within bolt's /16. One file gave the /24 to the default tenant at another next hop, and added 10.0.0.0/8 at acme's. In two runs, at least 23 and 25 of acme's 50 hosts opened flows as the default tenant while the change waited. The answers went to the new holder. None opened if the /8 was there beforehand.

## Cause
`fit_around` puts the /24 in force at once, and the announced /8 already lets its next hop speak for those hosts. `RemovedRoutes::new` learns the next hops of wider routes from `edge.routes` alone, so it does not refuse them.

## Fix
The check listed the senders to refuse, and so missed each new way of being admitted. It now lists the senders that pass: the next hops of the host's own route, those announced for that route or a narrower one, and the peers that the operator has listed.

The same check passed every frame if the two holders had the same MAC address. Such a frame now goes by its sender, as an edge bundle does.

## Cost
A packet that is refused is steered once, to name the reason.

## Tests
- `a_wider_route_that_is_only_announced_does_not_admit_a_ranges_old_holder` in `crates/protocol/tests/rules/first_steps.rs`
- `a_wider_route_does_not_admit_a_last_holder_that_has_the_same_mac_as_the_next` in `crates/protocol/tests/rules/hand_overs.rs`
