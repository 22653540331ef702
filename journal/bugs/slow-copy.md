+++
status = "open"
severity = "low"
breaks = ["D42", "D65"]
harm = "lost packets"
summary = "A full and busy slot never moves on a slow host, so its flows end when its instance is stopped."
when = "A slot is nearly full and all its flows are active, its worker is about 90% busy, and the host takes much over 450 ns to copy a flow."
effect = "The slot does not move until it is quieter. If its instance has had SIGTERM and is then killed, its flows end."
remedy = "Found the tier with enough `slots` that each stays well below 32,768 flows."
+++

# slow-copy: a full, busy slot does not move on a slow host

## Cause
This is what is left of [large-hand-over](large-hand-over.md). The cap on a slot is sized so that a final copy of all its flows just fits a hold at 430 ns each. A source begins no hold that
it would not finish, and nothing else gives the copy more time. At 8a53ebb8 SIGTERM did, at the cost of delayed packets. A review found that the races which showed that had been replaced only at the shipped program's speed.

## Fix
A lower cap would give slack, and would take room from tiers that have few slots. Or an instance that is to exit could pause such a slot for longer than 50 ms, since open flows count for more than time.

## Tests
Expected to fail: `so_it_does_on_a_host_that_copies_half_as_fast` in `crates/sim/tests/races/delays.rs`.
