+++
status = "open"
severity = "medium"
harm = "refusal"
summary = "An instance that starts beside a dead switch, and gets its first slots by a failover, waits the router's hold time again."
breaks = ["B16", "D94"]
when = "An instance starts while a switch is dead, and inherits slots before any has been moved to it."
effect = "Its quarantine lasts longer, for DNS up to 44 s from its start. That can go on for up to 11 s after the switch is back. Until then each new UDP flow is refused for a second."
remedy = "`ferry forget` the switch first."
+++

# dead-switch-newcomer: an instance that starts beside a dead switch waits the router's hold time again

## How it showed

In an independent test 12,152 lookups were refused, from 71 s after the switch had died.

## Cause

Each worker times a switch's silence from when it first knows of that switch.

## Fix

The offer of a move says for how long the source has known each silent switch not to be ready. The destination takes that word for the time before it knew of the switch itself.
It does not if that switch has ever answered it, or it has been told that the switch is ready, or it has had to allow for a partition.

## Cost

A few bytes in an offer for each silent switch. A source that runs a build of format 7 does not say, so its destination waits as before.

## What is left

A review found that a successor gets no offer, so one that has only just started still waits. The leader or the switches would have to tell it. That has not been built.

Such a successor also cannot know whether the switch was [losing its flows' packets](forgotten-too-soon.md) until it came back, so it waits one more timeout then. The same can follow many moves between new instances, since each takes a tenth off the known silence.

## Tests

- `nor_does_a_move_to_one_that_has_started_since` in `crates/sim/tests/races/dead_switch.rs`
- `a_new_worker_knows_that_the_router_has_left_a_switch_that_died_long_ago` in `crates/protocol/src/age/routing.rs`
- Expected to fail: `nor_does_a_failover_to_one_that_has_started_since` in `crates/sim/tests/races/dead_switch.rs`
