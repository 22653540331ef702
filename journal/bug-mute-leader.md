# mute-leader: a leader that nobody hears names heirs, and they never serve

**Mended.**

## How it showed
In 4 of 1,500 [wider seeds](simulator.md#wider-seeds) that time the heirs. Just after the switches had a dead owner's fence, the leader's messages stopped arriving, though it still heard everyone and reached the log.
It logged the heirs. Five seconds after the death the slots had no server, with two healthy followers standing by.

## Cause
A leader gave way only if it heard too few switches, or if a fence did not reach them. Nothing checked that word of the heirs got out.

## Fix
A leader also calls itself deaf if no switch knows of its heirs half a lease after it named them. One switch is enough, since a switch tells an heir, and an heir tells the switches.

## Cost
The leader changes if every switch is a second late just after an inheritance (reasoned).

## Tests
`heirs_serve_within_five_seconds_though_nobody_hears_the_leader_after_the_fence` in `crates/sim/tests/races/heirs.rs`, and its mutant.

## Review
The fix has not been reviewed. Only the coordinator that named the heirs applies the rule, so a successor that is mute as well stays in office. That takes two faults, and is a case of [late-heirs](bug-late-heirs.md).
