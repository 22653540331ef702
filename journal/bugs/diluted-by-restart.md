+++
status = "open"
severity = "low"
breaks = ["B1", "D45"]
harm = "ended flows"
summary = "If spares are filled during a network outage, and most switches and the coordinators then restart, instances that never died lose their connections."
when = "Most serving instances are cut off, and spares are filled until they are no longer most. Most switches then restart, and so does the coordinator that leads afterwards."
effect = "They are failed over before the 30 s are up, and their connections are reset."
remedy = "Do not restart coordinators while the status says that failover is held back."
+++

# diluted-by-restart: nodes that restart forget how an outage began

Both cases that were filed are mended. A narrower one is left.

## How it showed
An independent test cut three of five instances off for 22 s, ran `ferry scale 6`, and restarted two switches in turn. 18 of 30 connections were reset.
As many were reset, from 2.2 s on, with no restart and a scale 0.2 s after the cut.

## Cause
A switch judges an outage by [the instances as they were when it began](diluted-outage.md), and keeps that only in memory. A new process sees three silent instances of six, which is no outage.

The leader overrules the switches if it has seen no outage itself, and it judged by the instances as they were at the moment. After the early scale it never saw more than three of six.

## Fix
Each coordinator now follows an outage by the same code as a switch. Its own timers speak for a switch that has restarted since a worker fell silent, provided that some switch has asked to wait for that worker.

## Cost
If those instances have really died, to restart switches no longer shortens the 30 s.

## What is left
If the leader has restarted too, no node that decides remembers how the outage began. The log would have to record it. That has not been built.

## Tests
- `nor_does_a_scale_after_which_most_switches_restart` in `crates/sim/tests/races/outages.rs`
- `nor_does_a_scale_just_as_the_outage_begins` in `crates/sim/tests/races/outages.rs`
- `instances_that_have_died_are_failed_over_after_thirty_seconds_though_switches_restart` in `crates/sim/tests/races/outages.rs`
- Expected to fail: `nor_does_one_after_which_the_coordinators_restart_too` in `crates/sim/tests/races/outages.rs`
