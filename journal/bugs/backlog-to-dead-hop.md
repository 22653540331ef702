+++
status = "mended"
+++

# backlog-to-dead-hop: after a short cut, packets go to a next hop that is known to be dead

## How it showed
In an independent test, a route had two next hops and a health check, and flows had left the dead one. An instance was then cut off from the switches for 3 s. Up to 1,000 packets of its backlog went to the dead next hop.

## Cause
Answers to pings come through the switches, so the live next hop fell silent too. With all silent, each slot went back to its own next hop.

## Fix
While all of a route's next hops are silent, the choice stays as it was when one of them last answered. It costs nothing while any answers.

## Tests
- `a_worker_that_is_cut_off_sends_nothing_to_a_next_hop_that_was_dead_before` in `crates/protocol/src/next_hop/tests.rs`.
