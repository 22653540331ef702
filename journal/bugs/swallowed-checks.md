+++
status = "mended"
+++

# swallowed-checks: a silent switch took healthy backends out of service

## How it showed
The audit at fb25394a reported that flow 25850 was reset, though its backend had answered every health check. Two switches of three had been frozen for 4.8 s, and `ferry status` listed that backend as down a second later.
The three audits' records have five such spells. In one, all three backends were listed.

## Cause
A check's answer comes back through whichever switch the router picks. Three in a row went into a frozen one. With one switch of three silent for the router's 30 s, that happens to about half of all backends.
Their unfinished handshakes are then reset, and clients with affinity go to another backend.

## Fix
The leader knows which share of the switches has been silent, or cannot reach the worker that checked. A timeout counts for less accordingly, so that a healthy backend is no likelier to go down than by three losses of 1% in a row.
To ignore timeouts altogether while any switch is silent would leave a dead backend in use for half a minute whenever one switch of 200 fails.

An independent test then froze all three switches for 38 s, and every backend was marked down. A switch stopped counting once the router must have left it, though the router had no other.
The share is now one of the switches that the router may still use, and is whole if there is none.

## Cost
While one switch of three is silent, a backend that answers nothing is found after 13 checks, and not 3. One that refuses its checks is found as soon as ever. That lasts until the router must have left the switch.

The leader notices a silence only after three eighths of a lease, which is 0.75 s by default. With a `health_interval` under a third of that, three checks can time out first (reasoned).

## Tests
- `it_takes_more_timeouts_the_more_switches_are_silent_and_no_more_refusals` in `crates/protocol/src/coordinator/leader/vips.rs`
- `and_one_with_a_broken_path_until_the_router_has_left_it_as_unready` in `crates/protocol/src/readiness/leader/tests.rs`, and the two before it
- `nothing_is_delivered_while_every_switch_is_silent_however_long_ago_each_fell_so` in `crates/protocol/src/readiness/leader/tests.rs`
