+++
status = "mended"
mechanism = "Sizing and the planner"
+++

# stalled-scale-uneven: a scale can be called complete though a long stall has left it uneven

## How it showed
It is what was left when [complete-but-uneven](complete-but-uneven.md) was mended. It is known from reading.

## Cause
An operation waits up to four seconds for an instance that seems to be ignored by a next hop, and then ends without it.

## Fix
The operation still ends, since a firewall may ignore the instance for good. Its `reason` now names the instance that could not take its share, and `ferry scale` prints that.
The reason is in the log, so whichever coordinator leads evens the load once every instance that serves may take slots again.

## Cost
The tier may begin one more operation by itself, long after the scale.

## Tests
- `a_scale_that_a_long_stall_leaves_uneven_says_so_and_is_made_up_for` in `crates/sim/tests/races/size/destinations.rs`
