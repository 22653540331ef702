+++
status = "open"
severity = "low"
breaks = ["B1", "D61"]
harm = "outage"
summary = "While a next hop is down, the tier can fill a spare that this next hop ignores."
when = "A next hop ignores a spare, and then stops answering every instance. The spare joins during the outage or just before it, or all coordinators restart during it, and the tier grows."
effect = "Flows move to an instance whose packets that next hop will not take when it is back."
remedy = "Mend the firewall, or drain the instance once `ferry status` shows that it is ignored."
+++

# ignored-in-outage: a spare that a next hop ignores can be filled during that next hop's outage

## How it showed
A review of the fix for [ignored-filled](ignored-filled.md) found that this part remained. It has been shown by the tests below, and not on real processes.

## Cause
The leader knows that a next hop ignores a spare only if it has seen it answer another instance meanwhile. It keeps that in memory alone, for five minutes, and a new worker has no such history.

## Fix
To fill no spare during an outage would let a next hop that has died for good keep the tier from growing.

Commit 9d3d1b0f has part of a fix: it covers both restarts, but still fills a spare that joins during the outage if there is no other.
It has yet to be merged. The lost packet for which it was once left out [was the test's own](shared-check.md#fix).

## A fix that is not merged
Commit a7c6f456 has a fix, with its tests. It is in the history by a merge that changes nothing, since it has not been through all of the races and the seeds.

## Tests
- Expected to fail: `an_ignored_spare_that_restarts_during_the_next_hops_outage_is_not_filled` in `crates/sim/tests/races/size/destinations.rs`
- Expected to fail: `an_ignored_spare_is_not_filled_after_the_coordinators_restart_during_the_next_hops_outage` in `crates/sim/tests/races/size/destinations.rs`
