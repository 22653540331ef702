+++
status = "mended"
+++

# many-switches: an overload through many switches, or a steep one, delays packets by over 250 ms

Mended by [the window and the deadline](../decisions/window-and-deadline.md), which replaced the overload control that is described below. Its tests pass, and are no longer marked.

## How it showed
In the simulator. Through 200 switches, twice what a worker carries delayed packets by 300 to 500 ms. A step to four times does so through any number.

From outside at 069545a, the case `overload` steps to 3.7 times what its worker carries, and `shared-core` to three times on a shared core. Packets waited up to 439 and 553 ms, and 481 and 554 in a second run.
In that one, all that waited over 250 ms were sent in the first 0.2 and 0.4 s.

A trace of `overload` shows that nothing but the first 115 ms holds those packets: shedding began then, and the queue shrank at once. How steep the step is depends on the machine. On a busy one the worker carried 270,000 to 480,000 packets a second of the 1.5 million.
Run alternately there, the longest wait was 350 to 631 ms in twelve runs at 54e1a29, with a median of 460. At 2514181 it was 270 to 1,356 ms in eleven, with a median of 359. Packets may have become dearer, but the runs were too unsteady to show it.

## Cause
The share to admit travels in acknowledgements, which waited 64 ms at that size. And a link shed nothing until it owed 16 packets, which takes a quiet one a third of a second.

The step is another matter. Nothing may be shed until a worker has been busy for 100 ms, and at four times it has 300 ms queued by then.

## Fix
A worker that is behind acknowledges eight times as soon, but not within less than 1 ms. Outside a flood of SYNs, a link sheds each packet by chance from the first.
The debt had hidden that garbage in a ring could make a switch shed, so the share is now written there twice.

The step of the test has no fix while both promises stand. Nothing may be shed until the worker has been busy for 95 ms of the last 100. Since it was a third busy before, that takes over 90 ms, in which four times its capacity brings 360 ms of work.
In whatever order that is served, the last packet leaves 360 ms after the step and came within 90, so it has waited 270. Time is the promise that gives way. Ferry begins to shed after about 115 ms, so from three times to about 3.7 a quicker rule could still help. One was tried for [overloaded-hold](overloaded-hold.md), and not kept.

## Cost
An overloaded worker in a large tier sends up to 24,000 acknowledgements a second, not 3,000. That is reasoned, not measured.

## Tests
Both `an_overload_through_200_…` in `crates/sim/tests/races/surges.rs` pass, on both transports. `garbage_in_any_word_of_a_header_costs_no_packet_and_the_ring_comes_back` in `crates/sim/tests/races/rings.rs`.
Still failing: `a_step_in_traffic_delays_no_accepted_packet_by_over_250_ms` in `crates/sim/tests/races/surges.rs`.

## Review
Only read. The two races through 200 switches are stricter than they were, since no fault now turns the checker's bounds off in them.
The argument for the step was checked by someone else, and holds for as long as shedding must wait for 95 ms of work. From idle it rules out 250 ms above 3.6 times, which the case `overload` exceeds on most machines.
