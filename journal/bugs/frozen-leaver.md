+++
status = "mended"
+++

# frozen-leaver: a switch that stood still after its SIGTERM dropped packets that had come in time

## How it showed
In an independent test, a switch with a hold time of 4 s stood still for 7 s after its SIGTERM. On waking it dropped the 435 packets that had reached its socket within the hold time.

## Cause
It asked whether it was closed when it read a packet, and not when that arrived.

## Fix
It goes by the arrival.

## Cost
None.

## Tests
- `one_that_stands_still_until_after_that_delivers_what_came_in_time` in `crates/sim/tests/races/lost_packets.rs`
