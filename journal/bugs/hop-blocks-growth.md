+++
status = "open"
severity = "low"
breaks = ["D63"]
harm = "refusal"
summary = "The tier does not grow onto spares that have lost one of two checked next hops."
when = "The spares lose one next hop of a route that has a health check and another next hop."
effect = "The tier stays short, and may refuse connections beside idle spares."
remedy = "Mend the path, or scale with `--force`."
+++

# hop-blocks-growth: a spare is not filled though its flows would use another next hop

## How it showed
In an independent test the spares lost one of the two routers of a route with `health_check`. The autoscaler did not grow, and 2,136 of 10,000 connections were refused.

## Cause
Any next hop that ignores an instance bars it, even one that its flows would avoid.

## Fix
None was tried. A silent next hop could be passed over if all its routes are checked and have another that answers.

## Cost
Not known.

## Tests
- `a_spare_that_has_lost_one_of_two_checked_next_hops_is_filled` in `crates/sim/tests/races/size/destinations.rs`
