+++
status = "mended"
+++

# upgrade-replays-removals: an upgrade cut off hosts in a range that a tenant had left long before

## How it showed
In an independent test a wider route's hosts used a removed tenant's range on 1f2b04bf. Once the switches were upgraded, all their packets were dropped. No release has this bug.

## Cause
The fix of [restore-before-finalize](restore-before-finalize.md) remembers removed routes in format 7, so a new coordinator remembered those in the old build's log too.

## Fix
In format 7 a route is remembered only while every switch has the new build. All are forgotten if an old one joins.

## Cost
A holder that is removed before the last switch is upgraded is not refused, as in 1f2b04bf.

## Tests
- `an_upgrade_refuses_no_range_that_a_switch_of_format_7_has_admitted` in `crates/protocol/tests/rules/hand_overs.rs`
