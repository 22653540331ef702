+++
status = "open"
severity = "low"
breaks = ["D86"]
harm = "wrong answer"
summary = "If old NAT logs of two tiers share a folder, `ferry who` can say that nobody had a live port."
when = "One folder has NAT logs of two tiers, from builds that did not name the tier in each file."
effect = "`ferry who` takes them for one tier's, and can say that nobody had a port."
remedy = "Keep each tier's files in a folder of its own."
mechanism = "The NAT log"
+++
# who-old-tiers: old NAT logs of two tiers in one folder can mislead `ferry who`

## How it showed
It is what was left when [who-two-tiers](who-two-tiers.md) was mended. It is known from reading, and has not been run.

## Cause
A file from before that fix names its tier only when a slot moves, or by joining on to a file that does. Files with neither cannot be told apart, so one tier's failover seems to end the other's flows.

## A fix to try
The files lack what a right answer needs, so this may be a limit. `ferry who` could call its answer uncertain when two files claim one slot at one time.

## Tests
None has been written yet.
