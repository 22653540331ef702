+++
status = "mended"
+++

# deaf-roll-call: coordinators depose each other for as long as a roll call holds up a fence

## Cause
A leader says in the log that it is deaf if a fence has failed to reach the switches, so that a coordinator which does reach them takes over. Answers from the witnesses excuse it.
But during a roll call the answers of restarted witnesses went only to the roll, and no fence may reach them. So each leader was deposed within a second, and the next began the roll call again.

That did little harm while a roll call took milliseconds. Once it had to [last for a lease](put-back-at-once.md), it never ended. Seed 1900000679 found that, after the simulator's links got dice of their own.

## Fix
Fresh answers to the roll call excuse the leader too.

## Tests
- `a_leader_keeps_its_office_through_a_roll_call_that_holds_up_a_fence` in `crates/sim/tests/races/resumptions.rs`
