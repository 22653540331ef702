+++
status = "mended"
+++

# dry-run-passes: a dry run passed a change that the leader refused

## How it showed

By a reading of the code. `ferry config --dry-run` passed changes that the leader then refused, for the tenants' home slots, for a change of VNIs that some node lacked, or for a removal that still waited.

## Cause

The command checked the change by itself, and only the leader knows those things.

## Fix

It asks the leader, which decides the change as it would a real one and logs nothing. That has a path of its own, because an older leader would ignore a new parameter and make the change. With such a leader the command says that it could not check.

## Cost

A dry run sends the configuration to the leader.

## Tests

- `a_check_of_a_configuration_has_the_leaders_verdict_and_changes_nothing` in `crates/protocol/tests/rules/upkeep.rs`
