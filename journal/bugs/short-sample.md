+++
status = "mended"
+++

# short-sample: whether a shrink would overload the tier is judged on a tenth of a second

## How it showed
A race that offers 160% of one worker's capacity was told 162%, after an unrelated timer had been removed.

## Cause
The leader asks for fresh loads before an operation, which cuts each worker's window of 500 ms short. That sample replaced the last whole one, though it may be of only 100 ms.

## Fix
For this judgement the leader joins a short sample to the load before it, unless the two differ by more than chance explains. Plans still go by the latest sample.

## Cost
A coordinator keeps a time and a number more for each slot. A change in a slot's load that is within chance shows in this judgement up to half a second later.

## Tests
- `a_shrink_that_would_overload_the_tier_needs_force_and_a_growth_never_does` in `crates/sim/tests/races/autoscaling.rs`
- `a_short_sample_counts_for_its_length_unless_the_load_has_clearly_changed` in `crates/protocol/src/coordinator/detector/steady_loads.rs`
