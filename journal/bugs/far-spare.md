+++
status = "open"
severity = "low"
breaks = ["B14"]
harm = "delay"
summary = "A scale can fill a spare that is far from the switches, though a near one is free."
when = "A spare's links to the switches have a long delay, and those to the coordinators are sound."
effect = "The moved flows get that delay. `ferry status` names the link only once it carries packets."
remedy = "Drain that instance, and fill another."
+++

# far-spare: a scale fills a far spare though a near one is free

## How it showed
An independent test delayed a spare's links to the switches by 550 ms. `ferry scale` filled it with no warning, in two runs of two.

## Cause
The leader does not know how far a spare is from the switches. A switch measures only links that carry packets.

## Fix
None has been tried. A spare could report the round trips of its requests for a lease, and the leader could rank it by them.

## Tests
- Expected to fail: `a_scale_prefers_a_spare_that_is_near_the_switches` in `crates/sim/tests/races/backlogs.rs`
