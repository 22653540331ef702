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

## Tests
None has been written yet.
