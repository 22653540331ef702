+++
status = "mended"
+++

# short-stalls: a few short stalls in a row shed packets that the worker could carry

## How it showed
The scenario `rescale-at-70` shed packets before its scale began, on a host that stole 11 to 34% of the time. With the instances stopped for 10 to 45 ms at a time, for 30% of the time, three runs of three shed 3,565 to 5,101 packets.
Two of three runs of `rescue-small` shed packets after their scale, with no overloaded worker.

## Cause
A switch gives grace only for a silence of 50 ms or more. Shorter stalls got none, however many came in a row. They left a backlog of over 150 ms, and the worker that worked it off without a rest said that it was overloaded.

## What failed
- To excuse a wait as long as the sum of the stalls also excused the beginning of a real overload. `rescue-small` then delayed packets by up to 543 ms.
- To deny such a worker's moves their quarter of its time made the scale take up to 3.7 s, where it had taken 0.3.

## Fix
A worker that has stood still for 10 ms or more since it last caught up does not say that it is overloaded while its backlog shrinks whenever it runs (`overload/stalls.rs`).
That ends once a packet has waited for 500 ms beyond its grace, and from then on the queue is kept short until the worker has caught up. If such a backlog moves with its slots, the destination's link gives it grace.

Four runs of `rescale-at-70` with the same stalls then shed nothing, and four of `rescue-small` shed nothing without an overload.

## Cost
The packets are late instead: by up to 356 ms in those runs of `rescale-at-70`, whose worker was left just the 70% of a core that it needed. One of the four runs of `rescue-small` had a delay of 345 ms after its scale.

## Tests
`short_stalls_in_a_row_shed_nothing_for_a_worker_that_can_carry_what_it_is_offered` and `short_stalls_that_never_end_leave_a_short_queue` in `crates/sim/tests/races/overload/stalls.rs`.
