+++
status = "open"
severity = "low"
breaks = []
harm = "wrong answer"
summary = "After a stall of over four seconds, a scale can be reported as complete though the load is uneven."
when = "An instance, or its path to a next hop, stalls for over four seconds during an operation."
effect = "The operation is reported as `complete`, and the load stays uneven."
remedy = "Run `ferry rebalance`."
mechanism = "Sizing and the planner"
+++
# stalled-scale-uneven: a scale can be called complete though a long stall has left it uneven

## How it showed
It is what was left when [complete-but-uneven](complete-but-uneven.md) was mended. It is known from reading.

## Cause
An operation waits up to four seconds for an instance that seems to be ignored by a next hop, and then ends without it.

## Tests
None has been written yet.
