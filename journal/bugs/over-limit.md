+++
status = "open"
severity = "low"
harm = "wrong answer"
summary = "A VIP whose `max_flows` is below the number of slots exceeds it, and refuses early."
breaks = []
when = "`max_flows` is less than `slots`."
effect = "The VIP takes one flow in each slot. With a limit of 100 and 512 slots, refusals begin at about 30 flows, and 512 can open."
remedy = "Set a limit of at least 100 flows for each slot."
+++

# over-limit: a VIP whose `max_flows` is below the number of slots exceeds it, and refuses early

## How it showed

In an independent test 511 connections worked under a limit of 100.

## Cause

Each slot enforces its own part, and none has less than one.

## Fix

Partly mended: the parts of any limit of at least `slots` now add up to it. To refuse a lower limit when it is set was built, and left out: it refuses commands that 1f2b04bf takes, and mends no stored limit. To give some slots no part would refuse their clients with nothing open.

## Tests

- `a_limit_below_the_number_of_slots_holds_too` in `crates/flows/tests/slot/limits.rs`
