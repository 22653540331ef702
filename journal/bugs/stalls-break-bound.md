+++
status = "open"
severity = "low"
breaks = ["D41"]
harm = "delay"
summary = "A worker that keeps stalling delays packets by over 500 ms before any are shed."
when = "A host keeps taking a worker's core for 10 ms or more at a time, and leaves it too little for a load that a whole core would carry."
effect = "Packets wait a little over 500 ms at first. Shedding then keeps them under 250 ms."
remedy = "Give each worker a core of its own."
+++

# stalls-break-bound: stalls that keep coming delay packets by over 250 ms

## How it showed
A review found it by reading. It is the cost of the fix for [short-stalls](short-stalls.md).

## Cause
A worker cannot know whether its stalls will end. It keeps their backlog for up to 500 ms, because a lost packet is worse than a late one.

## Fix
None has been tried. A lower limit would keep the bound, and shed for shorter runs of stalls.

## Tests
- Expected to fail: `short_stalls_that_never_end_delay_no_packet_by_over_250_ms` in `crates/sim/tests/races/overload/stalls.rs`
