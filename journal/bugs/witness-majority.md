+++
status = "open"
severity = "medium"
breaks = ["B11", "D43"]
harm = "outage"
summary = "If most of the at most seven witnesses die together, nothing moves or fails over until an operator acts."
when = "Most witnesses die within 30 s, or cannot write: four switches of any number, or one of two."
effect = "Traffic goes on, but no slot moves, no node joins, and a dead instance's slots go unserved."
remedy = "Start them, mend their disks, or `ferry forget` them."
+++

# witness-majority: a few dead switches of a large tier can stop every failover

## Cause
A reading of the design found it. A tier has at most seven witnesses, and nothing changes hands until most have stored it. Only such a change can replace a witness. So four of 200 switches that die within 30 s stop moves, joins and failovers. `ferry status` names them.

## What can be done
Given those witnesses, to wait is the price of one owner. The leader sees just what it would if its log were an old copy, and the four had stored a later fence.
But a majority of all the voters could stand in for them, since it includes a switch with any fence that has expired. That needs a rule for planned moves, which only the witnesses store. It has not been built.
With two switches there is no such majority. And D102 of [the promises](../../tools/promises/README.md) says that no change takes effect until most witnesses have stored it, so that promise would have to change too.

In seed 2082026514 a switch did not exit after SIGTERM, since one of two witnesses was gone. It exits once that one is forgotten.

## Tests
- Expected to fail: `a_dead_instance_is_failed_over_though_four_switches_of_twelve_are_dead` in `crates/sim/tests/races/old_copies.rs`
