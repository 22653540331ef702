+++
status = "mended"
mechanism = "The log and its witnesses"
+++
# unwritable-witnesses: the tier said that it could fail over while most witnesses could not write

## How it showed
An independent test made every sync of two switches of three fail. 45 s later `ferry_tier_can_fail_over` was 1, the status had no problem, and no alert fired. An instance that then died got no successor.

## Cause
The witnesses test their disks every second, and report it. But the status named them only once a fence was due, and the metric went only by whether they were heard.

## Fix
Once too few witnesses have been able to write for a whole lease, the status names those that cannot. The metric is 0 whenever the status names any, so `FerrySwitchQuorumLost` pages.

## Cost
None.

## Tests
- `a_tier_at_rest_says_that_it_cannot_fail_over_while_most_witnesses_cannot_write` in `crates/sim/tests/races/flips.rs`
