# shared-destination: an overload that moves to a shared core delays packets by over 250 ms

**Open.**

## How it showed
In 24 of 100 [wider seeds](simulator.md#wider-seeds) whose workers have half or three quarters of a core. Eight were looked at. In each, slots were moving while the tier was offered twice what one worker's share carries, and a packet waited 250 to 330 ms.

## Cause
By reading: waits for a core count as saturation only once packets have waited 110 ms, or 450 ms if their queue began during a move. A destination's queue always begins during one, so nothing is shed for it until then.
That rule keeps [a rescale on a full machine](bug-crowded-rescale.md) from shedding.

## Fix
None was tried. A source could tell its destination that it was being shed for, which a rescale that only crowds a machine is not.

## Cost
None.

## Tests
Expected to fail: `an_overload_that_moves_to_a_shared_core_delays_no_packet_by_over_250_ms` in `crates/sim/tests/races/overload/waits.rs`. It sees about a second, and 114 ms on whole cores.

## Known issue
If slots move to a worker that shares its core, and bring it more than it can carry, accepted packets can wait for about a second before the switches shed enough, where 250 ms is promised. Give each worker a core of its own.

## Review
Not reviewed.
