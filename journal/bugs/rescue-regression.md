+++
status = "open"
severity = "low"
breaks = ["B14", "D41"]
harm = "delay"
summary = "A scale out of an overload delays moved flows by over 50 ms, and some packets by over 250 ms."
when = "A tier that is offered twice its capacity is scaled up."
effect = "Moved flows are delayed by up to 66 ms, and the slowest packets take up to 259 ms."
remedy = "Scale before the tier is overloaded."
+++

# rescue-regression: a scale out of an overload delays packets for longer than it did

## How it showed
In the project's own runs of `scenarios/rescue.toml`. At fb25394a moved flows were delayed by 47 to 66 ms, where [8a53ebb8 took 6](../runs/udp-and-rescue-against-the-release.md).
After [later changes](../decisions/floods-and-crowded-hosts.md#not-mended), a development build's slowest packets took 255, 259 and 253 ms (seeds 71003 to 71005), against a bound of 250.

## Cause
Not traced. By reasoning, moved flows wait behind the queue that came with them, which 8a53ebb8 shed. The slowest packets had waited their whole deadline when the moves began, which fits [moved-overload](moved-overload.md).

## Fix
That decision lists what was tried, and did not help.

## Tests
No quick test is known to have its cause. `ferry-lab run scenarios/rescue.toml --seed 71003` has shown it, and needs idle cores for ten instances and 1.3 Mpps.
