+++
status = "open"
severity = "low"
breaks = ["B3"]
harm = "delay"
summary = "A large tier on one full machine has changed its leader with no fault."
when = "A tier of 200 switches runs under load on one machine."
effect = "The leader is deposed, up to four times in a run, and operations wait for the next."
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
