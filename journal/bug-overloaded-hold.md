# overloaded-hold: a hold that waits out its deadline in an overload delays packets by over 250 ms

**Open.**

## How it showed

In the simulator, in a tree that was [never committed](bug-idle-cost.md). Seed 1000001900000189 moved an overload onto one worker, and then on again. A packet that had already waited some 220 ms was held for 32 more, since
the marker went unanswered. That seed passes now only because its dice fall otherwise.

A race shows the same sum with no luck. A worker that is offered 2.7 times what it carries is drained: the longest delay is 217 ms if the next hop answers, and 290 ms if it is mute.

## Cause

An overload's queue may take nearly all of the 250 ms, and nothing keeps room in it for a hold. In the race the hold gathers 80 ms of work, and the destination takes that on top of its own first tenth of a second,
in which nothing may be shed.

In the seed the queue was the source's, and the hold came last. A source waits for a long queue to shorten, but for 400 ms at most. That this wait had run out fits the transcript, but was not traced, and no race has that order.

## Fix

None was tried. A destination could shed at once for an overload that its source has already shown. Like the step in [many-switches](bug-many-switches.md), that needs a wider definition of overload in both checkers.

## Cost

None so far.

## Tests

- `a_hold_that_waits_out_its_deadline_in_an_overload_delays_no_packet_by_over_250_ms` in `crates/sim/tests/races/overload/waits.rs`, expected to fail

Any change to the simulator's dice may make another seed of `every_overloads_queue_is_short` fail in this way.

## Known issue

If slots move while a worker is offered over twice what it carries, and a next hop does not answer the move's marker, accepted packets can wait over 250 ms: about 290 ms in the simulator. Have next hops answer the tier's echo requests, and relieve an overload by adding instances rather than by draining one.
