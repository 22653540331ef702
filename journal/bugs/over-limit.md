+++
status = "open"
severity = "low"
harm = "wrong answer"
summary = "A `max_flows` below the number of slots that an older build stored is exceeded, and refuses early."
breaks = ["N28"]
when = "`max_flows` is less than the VIP's number of slots. This build refuses such a limit, so it was set before the upgrade or is in an older backup."
effect = "The VIP takes one flow in each slot. With a limit of 100 and 512 slots, refusals begin at about 30 flows, and 512 can open."
remedy = "Set a limit of at least 100 flows for each slot."
+++

# over-limit: a VIP whose `max_flows` is below the number of slots exceeds it, and refuses early

## How it showed

In an independent test 511 connections worked under a limit of 100.

## Cause

Each slot enforces its own part, and none has less than one.

## Fix

Partly mended. The parts of any limit of at least `slots` add up to it, and the leader refuses a lower limit in a new tier and in a change. It keeps one that the tier has already, so that other changes go on, and `ferry config` warns of it.

These ways to make a small limit hold were weighed:

| option | why not |
| --- | --- |
| Give some slots no part. | With a limit of 100 and 1,024 slots, nine clients in ten would be refused with nothing open. |
| Let a worker pool its slots' parts. | A tier can have more workers than the limit, and pooled parts [are exceeded after a move](limit-after-death.md). |
| Count for the whole tier, as for tenants' quotas. | The count lags by seconds, in which every worker can open more. |
| Ask the leader for each new flow. | It would hold, but no packet may wait for a coordinator, and the VIP would refuse everybody while there is no leader. |

A worker that opens a flow without asking must have a part of the limit to itself. So with fewer flows than workers, some worker either refuses while nothing is open, or lets the limit be exceeded.

## Cost

A command or a file that sets a limit below the number of slots is refused, and names the least that can be given.

## Tests

- `a_limit_below_the_number_of_slots_is_refused_unless_the_tier_has_it_already` in `crates/protocol/tests/rules/edits.rs`
- Expected to fail: `a_limit_below_the_number_of_slots_holds_too` in `crates/flows/tests/slot/limits.rs`
