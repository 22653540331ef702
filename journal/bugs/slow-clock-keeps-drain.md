+++
status = "open"
severity = "low"
breaks = ["N32"]
harm = "delay"
summary = "If a coordinator with a slow clock leads for a moment, a backend's drain outlasts its deadline."
when = "A coordinator whose clock is behind leads during a drain that has a deadline."
effect = "The backend keeps its connections past the deadline, under later leaders too."
remedy = "Keep the coordinators' clocks synchronized. Mark the backend as `gone` yourself."
mechanism = "Balancing and health checks"
+++
# slow-clock-keeps-drain: a leader with a slow clock puts off a drain's deadline for its successors too

## How it showed
An independent test at 2c715550 let a coordinator whose clock was an hour behind lead for some seconds, during a drain of 15 s. The backend was still draining 20 s after its deadline, under a leader whose clock had always been right, in two runs of two.

## Cause
A new leader takes the lesser of its own clock and the last leader's, in `crates/protocol/src/coordinator/mod.rs`, and hands that on. This keeps [a fast clock from ending a drain](fast-leader-ends-drain.md), but a slow one is never corrected.

## A fix to try
Carry the time that is left from leader to leader, and not a reading of the clock.

## Tests
- Expected to fail: the case `leader:slow-clock` in `tools/promises/cases/leader_changes.py`
