+++
status = "mended"
+++

# reordered-releases: a source that had released many slots was sent nothing for 120 ms

## How it showed
In seed 1900000259 at c039e90d, a packet of a slot that never moved took 273 ms.

## Cause
A source tells a switch of each release that the switch has yet to show, and is sent only probes until the switch has them all. For 900 slots that word is 35 datagrams.
The switch counted one only if all before it had come. On a path that reorders, each probe's answer brought it just a few further, while the source released more.

## Fix
The switch remembers the datagrams that come early, up to 256 of them.

## Tests
- `an_overloaded_source_that_releases_many_slots_keeps_serving_though_its_datagrams_are_reordered` in `crates/sim/tests/races/overload/hand_overs.rs`. Its longest delays were 158 to 186 ms, and are now 132 to 137.
- `releases_count_in_whatever_order_they_come_and_not_across_a_gap` in `crates/protocol/src/link/succession.rs`

The race was written with a limit of 155 ms, and on its first run on rings took 158. A link with a ring needs no such word, so there it has the 160 ms of any steady overload.
