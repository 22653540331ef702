+++
status = "open"
severity = "medium"
harm = "refusal"
summary = "An instance that starts beside a dead switch waits the router's hold time again."
breaks = ["B16", "D94"]
when = "An instance starts and is filled while a switch is dead, and ports are short."
effect = "Its new UDP is refused, DNS for up to 39 s from its start."
remedy = "`ferry forget` the switch first."
+++

# dead-switch-newcomer: an instance that starts beside a dead switch waits the router's hold time again

## How it showed

In an independent test 12,152 lookups were refused, from 71 s after the switch had died.

## Cause

Each worker times a switch's silence from when it first knows of that switch.

## Fix

None yet. The offer of a move could say which switches the router has left, and since when.

## Tests

- `a_new_worker_knows_that_the_router_has_left_a_switch_that_died_long_ago` in `crates/protocol/src/age/routing.rs`
