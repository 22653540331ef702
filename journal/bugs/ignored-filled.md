+++
status = "mended"
+++

# ignored-filled: a next hop's outage hides that it ignores a spare

## How it showed
In an independent test a next hop was down for 2 s. The autoscaler then filled a spare that this next hop ignored, and the flows that moved there went silent for good.

## Cause
A next hop counted as ignoring an instance only while it was answering another.

## Fix
It also counts if the instance has found it silent since 5 s before it last answered one that serves. A spare that joins during the outage, or in the 5 s before it, cannot be told from a sound one, and may still be filled.

## Cost
None.

## Tests
- `a_next_hops_outage_does_not_hide_that_it_ignores_a_spare` in `crates/sim/tests/races/size/destinations.rs`
