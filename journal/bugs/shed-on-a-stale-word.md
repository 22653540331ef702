+++
status = "mended"
+++

# shed-on-a-stale-word: a switch shed packets on a dead worker's late acknowledgement

## How it showed
In seed 1900000115 an overloaded worker died. Two of its acknowledgements came 118 and 351 ms later, and at the second a switch shed packets that were waiting for the successor.

## Cause
The two silences [counted as one stall](late-ack-splits-stall.md), which gave the packets grace. But they had waited 90 ms before the stall, so they were past their deadline even so.

## Fix
An acknowledgement that ends a second long silence, and whose round trip is as long as one, permits no shedding. The next one does.

## Tests
- Seed 1900000115 in `crates/sim/tests/failed-seeds.txt`
