+++
status = "open"
severity = "low"
breaks = ["B3"]
harm = "delay"
summary = "A large tier on one full machine has changed its leader with no fault, in an earlier build."
when = "A tier of 200 switches runs under load on one machine."
effect = "An earlier build's leader was deposed up to four times in a run, and operations waited for the next. The cause has not been found."
remedy = "Give coordinators cores of their own."
+++

# deposed-leaders: a large tier's leader is deposed with no fault

## How it showed
In the project's own [three runs of `evening` at fb25394a](../runs/promise-runs.md), a leader was deposed 4, 3 and 1 times. At 8a53ebb8 none was. The case then gave no verdict.

## Cause
Not known. [One attempt](../runs/traces-of-fb25394a.md) did not reproduce it, and the leader's thread took only 14% of a core. Time that the hypervisor stole is likely, and is not proved. So it may be no fault of Ferry's.

## Fix
None has been tried.

## Tests
No quick test shows it. Only `tools/promises/run evening` has, which needs a large machine to itself. That case held in one run at 1f2b04bf.

In [two runs of `harborline-killed` at c4185edd](../runs/busy-tiers.md#every-large-fault-with-the-profile), the host was so full that packets were 3 and 8 s late. The leader changed only when it was killed. The runner gives
coordinators two cores that the packet threads do not use, which is this bug's remedy, so that does not close it.
