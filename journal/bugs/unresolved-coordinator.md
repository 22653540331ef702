+++
status = "open"
severity = "high"
breaks = ["D56"]
harm = "outage"
summary = "One name in `--coordinators` that does not resolve keeps every coordinator from starting."
when = "A coordinator's host is gone with its name, and the others restart."
effect = "They exit, so nothing leads and no instance is failed over."
remedy = "List the coordinators by address."
+++

# unresolved-coordinator: one name that does not resolve keeps every coordinator from starting

## How it showed
An independent test removed one host and its name, and restarted the other two coordinators. Both exited.

## Cause
A coordinator resolves every name once, while it parses its arguments. It also relays requests to those addresses for life.

## Fix
None yet. It should look the others up in the background, with `streams::Target`, as switches and instances do.

## Tests
- `a_coordinator_does_not_need_anothers_name_to_resolve` in `crates/ferry/tests/commands/configuring.rs`, expected to fail
