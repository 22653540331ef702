+++
status = "mended"
+++

# drain-and-switch: a switch's crash reset the connections of a healthy backend that was draining

## How it showed

An independent test killed one switch of three for 10 s during a drain. About 50 of 200 connections were reset.

## Cause

The client's retransmissions passed a live switch, and the backend's answers went into the dead one. The backend seemed to have stopped answering.

## Fix

While the router may be sending to a switch that has been silent for two seconds, retransmissions count for nothing, and flows that were already waiting get their whole timeout back.

## What else was considered

To start the 7 s again when the switch returns. By then both ends may have backed off for longer than that.

## Cost

If the backend is dead too, its clients are reset only after their next retransmission once the switch is back.

## Tests

- `a_draining_backend_is_not_blamed_for_answers_that_a_dead_switch_may_have_lost` in `crates/flows/tests/slot/ending.rs`
