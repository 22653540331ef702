+++
status = "mended"
+++

# blind-fill: a new instance that reached no switch could be filled in its first second

## How it showed

Where no next hop answers echoes, an instance with a wrong firewall was given slots if it was asked for within a second of joining. Their packets then waited in the switches.

## Cause

A switch says only whom it has *not* heard for a second. A new worker was otherwise held back until a next hop had answered it, which shows nothing where none ever does.

## Fix

A worker says how many switches have answered it. No slot is moved or dealt to a spare until that is most of the switches that the leader hears, and such a spare inherits only if there is no better.
The operation waits meanwhile, and turns to another instance once the switches have lost this one.

## Cost

One more report in a worker's life. A spare that is cut off from half of the switches from its start gets no slots, as it got none after its first second.

## Tests

In `crates/sim/tests/races/readiness.rs`. It was not run on the shipped program.

- `a_new_instance_that_reaches_no_switch_is_not_filled_in_its_first_second`
- `a_new_instance_that_reaches_most_switches_is_filled_at_once`
- `a_new_spare_that_reaches_no_switch_is_no_successor_in_its_first_second`

## Review

An independent review grew tiers of one, two and three switches, in which one or two were cut off from a new spare, or could not hear the leader. No scale waited: each had a second instance within 100 ms, and another spare if the first could not reach most switches.
