+++
status = "mended"
+++

# unheard-leave: a source leaves before its destination has heard that a wait is over

## How it showed
In seed 1000008700085187, at a841be38, a SYN took 236 ms, four seconds after the faults had ended. It came at the end of a wait of 6.25 s, and left with the packets that had been kept back for all of that.

## Cause
A source that was leaving had asked its destination for [the long wait](unanswered-release.md#fix). A cut then stopped its words to that one. 72 ms later it told the leader that it waited for nothing, and was let go.
The destination never heard that the wait was over, and sat out 6 s by a slow clock. It asks every 20 ms, but the source had exited a second before the cut healed.

## Fix
The destination acknowledges the end of a move's waits. Until then the source counts as sending, and if it is leaving it repeats the news every 20 ms. It gives up when the longest wait that it asked for has run out, or the destination is fenced.

## Cost
One more message for each move that met a late next hop. A source that is cut off from its destination leaves up to 6 s later.

## Tests
- `a_source_stays_until_the_end_of_its_wait_has_been_heard` in `crates/sim/tests/races/next_hops.rs`
- `nor_until_its_destination_has_heard_that_the_wait_is_over` in `crates/protocol/tests/rules/next_hops.rs`
- `a_destination_that_never_hears_of_it_keeps_the_source_only_until_the_wait_has_run_out` in `crates/protocol/tests/rules/next_hops.rs`
- `the_seed_in_which_a_source_leaves_before_the_end_of_its_wait_is_heard_passes` in `crates/sim/tests/seeds.rs`. It proves little, since any change may send a seed on another course.

## Review
None yet.
