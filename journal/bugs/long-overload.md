+++
status = "open"
severity = "high"
breaks = ["D41"]
harm = "outage"
summary = "Under a long overload over UDP packets have taken up to 51 s; the test's runner may be to blame."
when = "Two dozen switches on UDP offer twice the workers' capacity for several seconds, with two million flows, on one machine."
effect = "Packets take 18 to 51 s."
remedy = "Keep headroom, and scale before the tier is overloaded."
+++

# long-overload: several seconds of overload delay packets by most of a minute

## How it showed
In an independent test at 1f2b04bf, with some two dozen switches on UDP, two million flows, and twice the workers' capacity for several seconds.
In four runs of four packets took 18 to 51 s, and `ferry-lab` called the run invalid. 8a53ebb8 kept the waits under 300 ms.

## Cause
Not known. The runner's own traffic threads were saturated, so the fault may be the runner's and not the tier's. The regression over UDP in [full-rate](full-rate.md) may be related.

## Fix
None has been tried.

## Tests
No quick test shows it: it has needed a full machine. That test's scenario is not in this tree. The nearest is `ferry-lab run scenarios/rescue.toml --fabric udp`, with `switches = 24` and `flows = 2_000_000` in a copy of the file. That has not been run.
