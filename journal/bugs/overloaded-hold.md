+++
status = "mended"
+++

# overloaded-hold: a hold that waits out its deadline in an overload delays packets by over 250 ms

Mended by [the window and the deadline](../decisions/window-and-deadline.md), which replaced the overload control that is described below. Its tests pass, and are no longer marked.

## How it showed

In the simulator, in a tree that was [never committed](idle-cost.md). Seed 1000001900000189 moved an overload onto one worker, and then on again. A packet that had already waited some 220 ms was held for 32 more, since
the marker went unanswered. That seed passes now only because its dice fall otherwise.

A race shows the same sum with no luck. A worker that is offered 2.7 times what it carries is drained: the longest delay is 217 ms if the next hop answers, and 290 ms if it is mute.

## Cause

An overload's queue may take nearly all of the 250 ms, and nothing keeps room in it for a hold. In the race the hold gathers 80 ms of work, and the destination takes that on top of its own first tenth of a second,
in which nothing may be shed.

In the seed the queue was the source's, and the hold came last. A source waits for a long queue to shorten, but for 400 ms at most. That this wait had run out fits the transcript, but was not traced, and no race has that order.

## Fix
A source took its own hold for relief, since it was idle and its switches leave held packets out of their queue. So it had all admitted. Now it sheds no less during a hold than before it, for the 30 ms that its saturation lasts.
In the race the hold gathers 30 ms of work and not 80, and the longest delay is 277 ms on UDP and 282 on rings.

The rest is a [steep step](many-switches.md) for the destination, which gathers 190 ms before anything may be shed for it. A trial made the race pass, with 237 ms on UDP and 216 on rings: the source admitted only a tenth of its capacity during a hold, and a worker judged its saturation by exactly 105 ms and without waiting for the end of a slice. It was not kept. It sheds nearly all of a worker's traffic even for a hold of one small slot, it may begin to shed before a scenario would count an overload, and no fresh seeds were run with it.

## Cost
A worker that a hold happens to relieve sheds for up to 30 ms longer, which is within the 50 that are allowed.

## Tests
`shedding_goes_on_through_a_hold` in `crates/sim/tests/races/overload/waits.rs`. Still failing there: `a_hold_that_waits_out_its_deadline_in_an_overload_delays_no_packet_by_over_250_ms`.

## Review
Read, and its mutant fails its test. Holds that follow one another cannot prolong shedding, since it ends 30 ms after the last saturation whatever the holds do. The race now gives 265 ms.
