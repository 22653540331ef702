+++
status = "mended"
+++

# half-full-first-cut: light senders are shed once as a store passes half full

## How it showed
A review of the fix for [half-full-store](half-full-store.md) found that this part remained. It has been shown by the tests below, and not on real processes.

## Cause
The link's deadlines shorten in one step, which cuts off the front of the queue, whoever sent it.

## Fix
Only the heaviest senders' deadlines shorten at once, which as a rule frees enough. Those of lighter senders shorten gradually, as the store fills from a half to three quarters.

## Cost
If the light senders alone overload the worker, the store may be up to three quarters full, and so has less room for a stall.

## Tests
- `light_senders_lose_no_more_as_the_store_passes_half_full` in `crates/sim/tests/races/overload/fairness.rs`
