+++
status = "mended"
+++

# late-ack-splits-stall: a dead worker's late acknowledgements had packets shed

## How it showed
The simulator found it. Seed 1900000960 shed a packet after 622 ms, although its worker had crashed 480 ms before.

## Cause
The network delayed two of the worker's last acknowledgements, which said that it was overloaded. They came after silences of 343 and 173 ms.
A switch extends its deadlines by the longest silence, and not by their sum, so the second silence counted as time spent in an overload.

The fix for [copies-for-busy-worker](copies-for-busy-worker.md) was suspected at first, since the seed passes without it. It only changes the course of the run.

## Fix
Silences of 100 ms or more that have only one acknowledgement between them count as one stall. The earlier ones count for no more than the latest round trip, so the deadlines for a worker that is alive but slow do not grow for ever.

## Cost
Packets may wait longer before they are shed, if an overloaded worker answers a link less than once in 100 ms.

## Tests
`a_late_ack_does_not_split_a_stall_in_two` in `crates/protocol/src/overload/admission.rs`, and the seed, which `every_overloads_queue_is_short` runs.
