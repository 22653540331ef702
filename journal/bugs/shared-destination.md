+++
status = "mended"
+++

# shared-destination: an overload that moves to a shared core delays packets by over 250 ms

Mended by [the window and the deadline](../decisions/window-and-deadline.md), which replaced the overload control that is described below. Its tests pass, and are no longer marked.

## How it showed
In 24 of 100 [wider seeds](../decisions/simulator.md#wider-seeds) whose workers have half or three quarters of a core. Eight were looked at. In each, slots were moving while the tier was offered twice what one worker's share carries, and a packet waited 250 to 330 ms.

## Cause
By reading: waits for a core count as saturation only once packets have waited 110 ms, or 450 ms if their queue began during a move. A destination's queue always begins during one, so nothing is shed for it until then.
That rule keeps [a rescale on a full machine](crowded-rescale.md) from shedding.

## Fix
A worker that is offered more than a whole core would carry is overloaded whoever has the rest of its core, so for that one the 110 ms hold during a move too. It goes by the last tenth of a second: by the switches' latest word alone, a crowded source at 90% shed.
In the race, five such loads on a half or three quarters of a core wait 156 to 245 ms, and not 0.7 to 2.4 s. That is near the bound.

For slighter overloads, a trial with no 450 ms at all gave 163 to 254 ms. It was not kept, since a rescale that crowds a machine would shed. A source could tell its destination that it was being shed for, but a destination with room that is crowded for a moment would then shed too.

## Cost
A worker on a shared core that is offered more than a whole one carries is shed for sooner during a move.

## Tests
`an_overload_that_moves_to_a_shared_core_delays_no_packet_by_over_250_ms` in `crates/sim/tests/races/overload/waits.rs`. Still failing there: `nor_does_one_that_a_whole_core_would_carry`, which sees about a second.

## Review
The unit test that a crowding move gets no fixed share offered twice a whole core. It now offers 90%, and expects the fixed share at twice.
A second reader found that the old answer at twice was this very bug. The test asserts the old two answers at 90%, and now also that the worker sheds.
