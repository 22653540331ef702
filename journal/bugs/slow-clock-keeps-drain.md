+++
status = "mended"
mechanism = "Balancing and health checks"
+++

# slow-clock-keeps-drain: a leader with a slow clock puts off a drain's deadline for its successors too

## How it showed
An independent test at 2c715550 let a coordinator whose clock was an hour behind lead for some seconds, during a drain of 15 s. The backend was still draining 20 s after its deadline, under a leader whose clock had always been right, in two runs of two.

## Cause
A new leader takes the lesser of its own clock and the last leader's, in `crates/protocol/src/coordinator/mod.rs`, and hands that on. This keeps [a fast clock from ending a drain](fast-leader-ends-drain.md), but a slow one is never corrected.

## Fix
A leader hands on the time that is left, as the time of day at which that much would be left. The next takes it as it is, and its own clock has no part in it.
A drain still ends only when the leader's own clock has passed the deadline too, so a slow one keeps it going for as long as it leads.

If the clock is slow on the coordinator that leads when the drain begins, the drain is longer by as much. The next leader cannot tell that from its own clock being fast.

## Tests
- `a_leader_with_a_slow_clock_does_not_put_off_a_drain_for_the_next` in `crates/protocol/tests/rules/edits.rs`
- The case `leader:slow-clock` in `tools/promises/cases/leader_changes.py`
