+++
status = "open"
severity = "medium"
breaks = ["D39", "D42"]
harm = "lost packets"
summary = "Growing the tier on a machine whose cores are nearly full sheds packets."
when = "The tier grows on a machine whose cores are nearly full, and the new workers take time from the old."
effect = "What the old workers cannot carry within the deadline is shed."
remedy = "Give each worker its own core."
+++

# crowded-rescale: a rescale on a machine whose cores are full sheds packets

The delay was mended by [the window and the deadline](../decisions/window-and-deadline.md), which replaced the overload control that is described below. The shedding is left, and begins sooner than it did: a source that has half of its core for 450 ms sheds about a tenth of that time's packets, where it used to delay them by half a second.

**What is left may be a limit.** The marked test offers 80% of a core's work to a worker that keeps a quarter of its core for good. The backlog then grows by 2.2 s of waiting in each second, so any tier must shed or break
every bound on delay. `a_core_that_falls_to_a_quarter_delays_no_packet_by_over_250_ms_even_in_a_move` runs the same script and demands that it sheds. Nobody else has checked this argument, so the entry stays open.

## How it showed
An audit on three crowded cores shed 215 packets a second after a partition, as slots moved back. See [shed-after-cut](shed-after-cut.md#tests).

A tier grew from three instances to six, with its switches and the runner, on three cores of a busy machine. Two runs of three shed 14,729 and 20,239 packets, until seconds after the rescale had ended, and delayed none by over 156 ms.
At 2514181 three runs shed nothing, and their longest delays were 111 to 442 ms. In the simulator, a source that has half its core for 450 ms of a move sheds 855 to 1,353 packets.

`bad-evening` and `far-log` [shed 16,000 and 74,000 packets](../runs/busy-tiers.md#the-failures) at c2aeeec7 while a compiler took many of their cores. Each began to shed before its first scale, so the scale did not cause that.

## Cause
It came with the fix of [shared-core](shared-core.md). A worker sheds once packets have waited 110 ms, whoever has taken its core, and the new workers take time from the old.

## Fix
If a worker's queue began during a move, waits for a core lead to shedding only once packets have waited 450 ms, and not 110. That covers the delays that were seen at 2514181. The move has long since given way, down to 2% of the worker's time.

Once the crowding was over, the source worked off its queue without a rest, and so gave the move a quarter of its time as if it were overloaded. At 90% that made it shed. Now only a worker that has been shed for gives that quarter, so moves are slower on one that catches up.

A crowding that lasts longer still sheds, since without that packets waited for up to 20 s. Until it ends, a short one cannot be told from a long one, so no rule can both spare the first and keep 250 ms in the second. Time is the promise that gives way.

## Cost
If a worker loses part of its core during a move, for whatever reason, its packets may wait 450 ms times its overload before shedding shortens the queue.
That breaks the 250 ms where they held before this fix. A source at 80% that loses half its core for good delays packets by 531 ms and then sheds, against 190 ms with no move.

In an independent test at 2c715550, a scale shed 67,666 packets on a worker that was full but had shed none before. It was one run, and was not traced.

## Tests
`a_rescale_that_crowds_its_sources_core_for_long_sheds_nothing` in `crates/sim/tests/races/overload/waits.rs` is expected to fail. `one_that_crowds_it_for_longer_sheds_only_what_the_core_cannot_carry` bounds the loss.

## Tests of the earlier overload control
`a_rescale_that_crowds_its_sources_core_sheds_nothing`, `nor_does_one_whose_source_is_nearly_full` and `the_queue_of_a_source_that_stays_crowded_is_bounded` in `crates/sim/tests/races/overload/waits.rs`. Still failing there: `a_rescale_that_crowds_its_sources_core_for_long_sheds_nothing` and `a_core_that_is_crowded_during_a_move_delays_no_packet_by_over_250_ms`.
The real runs were not repeated.

## Review
The fix trades one promise for another, and the broken 250 ms now has its marked test. It was kept, since a packet that a move causes to be shed is lost, and that ranks above time. For a crowding that lasts it only does harm.
The test that such a move gets no fixed share has a longer queue, so that it still sheds. It asserts what it did, and its mutant fails it.

The marked test of the 250 ms now takes the worst of three moments, 10, 20 and 30 ms into the move, because at 20 ms alone the bound had come to hold by luck: 215 ms, against 372 at 25 and 599 at 30.
A second reader found it stricter than before. It keeps the old moment and the limit, and the run with no move must keep the bound at all three.

Moves do not starve without the fixed quarter, but they are slower. With 60,000 flows on a worker at 60 to 97%, some runs just after a freeze, a drain took 4 to 8 s where it had taken 3 to 5.
SIGTERM took 4 to 12 s where it had taken 3 to 4. Two runs of ten shed, where seven had.
