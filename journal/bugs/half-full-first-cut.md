+++
status = "open"
severity = "low"
breaks = ["D39"]
harm = "lost packets"
summary = "When a switch's store passes half full in an overload, light senders are briefly shed with the heavy ones."
when = "An overload fills more than half of a switch's store."
effect = "Light senders lose about 20 ms of their packets, once in that overload."
remedy = "Raise `limits.switch_store`."
+++

# half-full-first-cut: light senders are shed once as a store passes half full

## How it showed
A review of the fix for [half-full-store](half-full-store.md) found that this part remained. It has been shown by the tests below, and not on real processes.

## Cause
The link's deadlines shorten in one step, which cuts off the front of the queue, whoever sent it.

## Fix
None has been tried.

## Tests
- Expected to fail: `light_senders_lose_no_more_as_the_store_passes_half_full` in `crates/sim/tests/races/overload/fairness.rs`
