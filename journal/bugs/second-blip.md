+++
status = "mended"
+++

# second-blip: two cuts of 1.5 s in a row cost an instance its flows

## How it showed
An independent test cut an instance off twice for 1.5 s, 0.3 s apart. It was failed over in 20 of 68 tries.

## Cause
TCP's back-off kept the leader from hearing the worker in the gap, so its 2.2 s counted from the first cut. The switches' own wait ended 1.75 s after they last renewed it, while that lease still held.

## Fix
If the switches lost the worker clearly later than the leader did, the leader counts the 2.2 s from when they did.
That does not apply if a switch has joined meanwhile. Without this exception, one that restarted every 1.7 s put a failover off beyond five seconds.

## Cost
Such a fence comes 0.45 s later. No successor could have started sooner.

## Tests
- `an_instance_that_is_cut_off_twice_for_a_second_and_a_half_keeps_its_flows` in `crates/sim/tests/races/outages.rs`
