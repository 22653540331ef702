+++
status = "open"
severity = "high"
breaks = ["B1", "D45"]
harm = "outage"
summary = "Filling a spare during a network outage resets the connections of instances that never died."
when = "Most serving instances are cut off for over about 14 s, and an operator or the autoscaler fills spares meanwhile."
effect = "They are failed over before the 30 s are up, and their connections are reset."
remedy = "Do not scale while the status says that failover is held back."
+++

# diluted-outage: a scale during an outage ends the connections of instances that never died

## How it showed
An independent test cut three of five instances off for 22 s, and ran `ferry scale 6`. All three were fenced after 14 s, and 70 of 120 connections were reset. The autoscaler can do the same.

## Cause
A switch compared the silent instances with those that served at the moment. Three of six is no outage, so the grace began though nobody had returned.

## What was tried
An outage went on while it was one among the instances as they were when it began. No connection was then reset on real processes. It is in commit 0701819d, and was [undone with the rest of that](rewound-hosts.md#why-it-was-undone).
It sends nothing new, and could be taken back by itself.

## Tests
- Expected to fail: `filling_a_spare_does_not_end_the_wait_for_an_outage` in `crates/protocol/src/outage/missing.rs`
