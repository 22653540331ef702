+++
status = "mended"
+++

# stalled-fragments-join: a stalled switch joined fragments that had come seconds apart

## How it showed

By a reading of the code, and then in a switch alone.

## Cause

A fragment's second counted from when the switch read it. A switch that woke read the whole stall's fragments at once, so a leftover could join a later packet with the same identification.

## Fix

A fragment also joins none that reached the host a second or more before it.

## Tests

- `a_switch_that_has_stalled_joins_no_fragments_that_came_a_second_apart` in `crates/protocol/tests/rules/hand_overs.rs`
