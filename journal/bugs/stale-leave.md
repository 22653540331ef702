+++
status = "mended"
+++

# stale-leave: a leader lets a worker go on an old word, and moved packets wait half a second

## How it showed
In seed 8700014451, at a841be38, a SYN took 87 ms. The destination of a move kept back one next hop's packets for the whole half second, though the other two sources of that operation had their answers after 0.2 s.
The earlier packets of that wait were excused by other faults. None was lost or reordered.

## Cause
A worker that is leaving tells the leader whether it is still sending, which includes waiting for a marker's answer. The leader keeps the last such word, and does not know how old it is.

This worker said that it was not sending while it had no slots. The commit that recorded it as leaving also planned a move to it. The leader then froze for a second, and acted on none of the worker's words of that time.
It moved the slots on, and let the worker go by the first word, 0.7 ms after its release and before its next report. So nobody was left to tell the destination of an answer.

## Fix
The worker's report now carries the version of its table, and the leader lets it go only on a report from no earlier than the version in which it lost its last slot.
To forget the report whenever the worker owns a slot would not do: the flip may come on the destination's word, while an old report is still on its way.

## Cost
The source leaves one round trip later, since it must first hear of the flip. One that cannot hear the leader stays until it can, or until its drain times out.

## Tests
- `nor_one_whose_last_report_is_from_before_it_had_slots` in `crates/protocol/tests/rules/coordinator.rs`
- `the_seed_in_which_a_source_leaves_before_its_barrier_ping_is_answered_passes` in `crates/sim/tests/seeds.rs`. It proves little, since any change may send a seed on another course.

## Review
None yet.
