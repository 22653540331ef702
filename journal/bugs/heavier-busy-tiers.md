+++
status = "open"
severity = "low"
breaks = ["B14", "D39"]
harm = "lost packets"
summary = "Four scenarios in which a few flows are very heavy have never passed. It is not known how much of that is the runner's fault."
when = "A tier of about ten instances carries over a million packets a second of plain VXLAN, and single flows have 100,000 or more."
effect = "Moved flows were delayed by 64 and 118 ms, and up to 301,295 packets were shed."
remedy = "Size a tier so that its heaviest flow takes well under half of a worker."
mechanism = "Overload and floods"
+++

# heavier-busy-tiers: four scenarios were made lighter after they had failed

## How it showed
`heavy-flows`, `far-log`, `hot-worker` and `bad-evening` [failed or were invalid in their first runs](../runs/busy-tiers.md#as-first-written-on-32-cores-of-family-25), and their heaviest flows were then made lighter.
An independent reading objected, since a workload must not be changed to make a test pass. The first forms are back, unchanged but for their names, and `make large-faults` runs both.

## Cause
Not known for certain. Two runs were invalid, because one thread of the runner could not send its flows fast enough. The delay in `far-log` was put down to the runner too. In `hot-worker` one flow took 84% of a worker, which may be a true overload that the scenario should allow.

The next step is to run them on 32 idle cores, with a runner that keeps up. They have not been run since they were put back.

## Tests
`scenarios/busy/heavy-flows-heavier.toml`, `far-log-heavier.toml`, `hot-worker-heavier.toml` and `bad-evening-heavier.toml`. They need 32 cores, so none is a part of `make test`.
