+++
status = "mended"
+++

# rescue-tail: shedding goes on after the overload is over

## How it showed
`rescue` failed on a slower machine, for packets shed as it ended. In a trace the source shed for 30 ms more, with a queue of 2 ms and 70% busy. The simulator allowed 100 ms, where a scenario has 50.

## Cause
What the switches say that they are offered is up to 60 ms old, and saturation lasted 40 ms longer. With the simulator at 50 ms, more showed: a ring's last word of its queue outlived the queue,
an idle worker answered its next packet with its old share, and a switch kept to a word for just over 50 ms.

## Fix
All is admitted after 10 ms in which the worker had time to spare and no queue, or was mostly idle. A ring that has been read to its end has no queue.
A link keeps to a word for 44 ms beyond the wait for an acknowledgement, [counted from when the worker was last saturated](late-word.md).
The simulator now allows 50 ms and ten times `linger`, and never more than the 100 that it did.

Saturation outlasts its cause by 30 ms, where it was 40. In seeds 1944000101 and 1000001956001334 a fault or a move's hold left an overloaded worker idle for a few milliseconds, which ends its overload by the contract.
A long turn then delayed the word, so a switch shed some 56 ms after.

## Cost
None measured. A gap in an overload may let in 10 ms of traffic more.

## Tests
`shedding_ends_with_the_overload_though_the_links_fall_quiet` in `crates/sim/tests/races/overload.rs`.

## Tests of the earlier overload control
Those that tested its arithmetic were deleted with it.
`nothing_is_shed_for_a_source_that_has_time_to_spare_and_no_queue` and `the_first_packet_after_a_lull_brings_no_word_to_shed` in `crates/protocol/src/overload/mod.rs`.
`shedding_ends_with_the_overload_though_the_links_fall_quiet` in `crates/sim/tests/races/overload.rs`. The machine on which `rescue` failed was not at hand, so that this was its cause remains likely and not shown.
`shedding_ends_in_time_after_a_short_gap_in_an_overload` in `crates/protocol/src/overload/mod.rs`. Both seeds pass, and are in `failed-seeds.txt`.

## Review
Of 3,000 fresh overloaded seeds, half on rings, two failed: 1000001956001334, since mended, and one of [stall-sheds](stall-sheds.md). The simulator's allowance is stricter than it was. `rescue` was not run.
A second review ran 18,000 fresh overloaded seeds with the shorter saturation. That made the tail rarer and did not rule it out: see [late-word](late-word.md).
At c11fecbb `rescue` [ran ten times](../runs/audit-results.md#the-suites-at-c11fecbb) on an EPYC, and none shed after its overload.
