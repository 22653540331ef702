+++
status = "mended"
+++

# relay-fills: each retry of a scale left more slots with the same relay

## How it showed

A review of changed tests found that a race's limit had been raised from 108 slots to 116 after it failed. With six seeds in place of one, a relay whose share was 100 held 124.

## Cause

When nobody can complete a move to a destination, a few slots go from relay to relay and stay with the last. The choice of a relay took no account of what it already held for others, so the leftovers of every try could meet on one worker.

## Fix

Among relays that are equally proven, the one with the fewest slots to pass on goes first. That alone still gave 116 in one seed of sixteen. So slots that have left their source go on only to a relay that has none.
In 24 seeds no relay now passes 108, and a retry moves 32 slots at most, where it moved up to 72.

## Cost

Slots that need a second relay wait on the first until another has nothing to pass on. They are served meanwhile, and their source has given them up.

## Test

`a_destination_that_nobody_reaches_sets_off_few_moves_and_fills_no_relay` in `crates/sim/tests/races/detours.rs`, with both of its first limits
