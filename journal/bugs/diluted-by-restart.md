+++
status = "open"
severity = "medium"
breaks = ["B1", "D45"]
harm = "outage"
summary = "If spares are filled just as a network outage begins, or most switches restart after they are filled, instances that never died lose their connections."
when = "Most serving instances are cut off, and spares are filled. Either that begins within about half a second of the cut, or most switches then restart."
effect = "They are failed over before the 30 s are up, and their connections are reset."
remedy = "Do not restart switches while the status says that failover is held back."
+++

# diluted-by-restart: switches that restart forget how an outage began

## How it showed
An independent test cut three of five instances off for 22 s, ran `ferry scale 6`, and restarted two switches in turn. 18 of 30 connections were reset.
As many were reset, from 2.2 s on, with no restart and a scale 0.2 s after the cut.

## Cause
A switch judges an outage by [the instances as they were when it began](diluted-outage.md), and keeps that only in memory. A new process sees three silent instances of six, which is no outage.

The early scale is not traced, and has no quick test. To count a newly filled instance as a spare for another lease did not mend it.

## A fix
The leader could remember for how long each switch's last process asked it to wait. That has not been tried.

## Tests
- Expected to fail: `nor_does_a_scale_after_which_most_switches_restart` in `crates/sim/tests/races/outages.rs`
