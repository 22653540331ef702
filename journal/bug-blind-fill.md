# blind-fill: a new instance that reaches no switch can be filled in its first second

**Open.**

## How it showed

Where no next hop answers echoes, an instance with a wrong firewall is given slots if it is asked for within a second of joining. Their packets then wait in the switches.

## Cause

A switch says only whom it has *not* heard for a second. A new worker is otherwise held back until a next hop has answered it, which shows nothing where none ever does.

## Fix

None was tried. A worker could say whether most voters have renewed it, and not be ready until they have.

## Cost

None.

## Tests

Expected to fail:

- `a_new_instance_that_reaches_no_switch_is_not_filled_in_its_first_second` in `crates/sim/tests/races/readiness.rs`

## Known issue

If your next hops answer no echoes, a new instance that cannot reach the switches may be given slots in its first second, and their traffic stops until it is emptied. The autoscaler does that by itself.
Otherwise `ferry status` shows it as `cut off`: drain it.

## Review

Only read. Its race fails as this says.
