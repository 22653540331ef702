+++
status = "open"
severity = "low"
breaks = ["B14", "D56"]
harm = "delay"
summary = "If the leader dies while slots leave an overloaded worker, their packets can wait 87 ms."
when = "The leader dies between the release and the flip of a move from an overloaded worker."
effect = "Those slots' packets wait for up to 87 ms."
remedy = "None is needed."
mechanism = "Moves"
+++
# leader-dies-in-rescue: a leader's death delays the slots that leave an overloaded worker

## How it showed
It was [known when the rescue of overloaded workers was designed](../decisions/rescue.md). The delay was up to 87 ms in the simulator.

## Cause
If the leader dies between a release and its flip, those slots' packets go through their source's queue until the destination has redirected the switches.
It does that only 40 ms after it has taken the slots, since the flip usually comes sooner and costs far less. To redirect at once after a move from an overloaded source has not been tried: with 200 switches its cost must be measured first.

## Tests
Expected to fail: `nor_does_the_leaders_death_delay_the_slots_that_were_moving_by_over_50_ms` in `crates/sim/tests/races/overload/hand_overs.rs`
