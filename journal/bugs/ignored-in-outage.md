+++
status = "open"
severity = "low"
breaks = ["B1", "D61"]
harm = "outage"
summary = "While a next hop is down, the tier can fill a spare that this next hop ignores."
when = "A next hop has stopped answering every instance. A spare that it would ignore joins during the outage or just before it, and the tier grows with no other spare to use."
effect = "Flows move to an instance whose packets that next hop will not take when it is back."
remedy = "Mend the firewall, or drain the instance once `ferry status` shows that it is ignored."
+++

# ignored-in-outage: a spare that a next hop ignores can be filled during that next hop's outage

## How it showed
A review of the fix for [ignored-filled](ignored-filled.md) found that this part remained. It has been shown by the tests below, and not on real processes.

## Cause
The leader knows that a next hop ignores a spare only if that next hop has answered another instance meanwhile. It kept that in memory alone, and forgot it when the spare restarted.

## Fix
Both restarts are mended. A worker reports for how long each next hop has been silent, and when it last answered, so new coordinators know what the old ones did. A coordinator keeps the start of a silence across a worker's lives.

A spare that the next hop has never answered is also chosen after those that it answered until the outage.

## What is left
If such a spare is the only one, it is filled. Take two runs in which the next hop goes down before the spare first starts, and which differ only in whether its firewall has the spare's address.
No node receives anything from the next hop in either, so the tier does the same in both. Either it fills the ignored spare, or it refuses a sound one.
To refuse would let any dead host among a thousand keep every new instance out, so the tier fills it.

## Cost
An optional field in a worker's report, which is sent only in format 10. A host that takes over an ignored instance's number during the outage is taken for ignored too, for five minutes at most.

## Tests
In `crates/sim/tests/races/size/destinations.rs`:
- `an_ignored_spare_that_restarts_during_the_next_hops_outage_is_not_filled`
- `an_ignored_spare_is_not_filled_after_the_coordinators_restart_during_the_next_hops_outage`
- `nor_is_it_filled_after_either_restart_though_it_is_the_only_spare`
- `a_spare_that_joins_during_a_next_hops_outage_is_filled_last`
- Expected to fail: `an_ignored_spare_that_joins_during_the_outage_is_not_filled_though_it_is_the_only_one`
