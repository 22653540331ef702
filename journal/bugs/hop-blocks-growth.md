+++
status = "mended"
+++

# hop-blocks-growth: a spare is not filled though its flows would use another next hop

## How it showed
In an independent test the spares lost one of the two routers of a route with `health_check`. The autoscaler did not grow, and 2,136 of 10,000 connections were refused.

## Cause
Any next hop that ignores an instance bars it, even one that its flows would avoid.

## Fix
A next hop does not count as ignoring an instance if each of its routes is checked, and has another next hop that answers all the instance's workers. Spares that have lost nothing are still chosen first, and `ferry status` still names the silent next hop.

## Cost
The flows that move there change to the other next hop, and have one fewer to fall back on.

## Tests
- `a_spare_that_has_lost_one_of_two_checked_next_hops_is_filled` in `crates/sim/tests/races/size/destinations.rs`
- `a_spare_that_has_both_checked_next_hops_is_filled_first` in `crates/sim/tests/races/size/destinations.rs`
- `one_route_that_would_not_fail_over_still_bars_a_spare` in `crates/sim/tests/races/size/destinations.rs`
