+++
status = "mended"
+++

# diluted-outage: a scale during an outage ends the connections of instances that never died

## How it showed
An independent test cut three of five instances off for 22 s, and ran `ferry scale 6`. All three were fenced after 14 s, and 70 of 120 connections were reset. The autoscaler can do the same.

## Cause
A switch compared the silent instances with those that served at the moment. Three of six is no outage, so the grace began though nobody had returned.

## Fix
An outage goes on while it is one among the instances as they were when it began.
An independent test then scaled 0.2 s after the cut, before any switch saw the outage. So an instance that was a spare within the last lease also counts as one.
The leader had to count in the same way, and a switch keeps all this only in memory. [diluted-by-restart](diluted-by-restart.md) has both.

## Cost
If those instances have really died, filling spares no longer shortens the 30 s.

## Tests
- `a_scale_during_an_outage_fences_nobody` in `crates/sim/tests/races/outages.rs`
- `filling_a_spare_does_not_end_the_wait_for_an_outage` in `crates/protocol/src/outage/missing.rs`
- `nor_does_one_that_is_filled_before_the_outage_shows` in `crates/protocol/src/outage/missing.rs`
