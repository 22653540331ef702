# leaderless-switch: a switch that restarts while there is no leader passes nothing

**Open.**

## How it showed

With the log or every coordinator down, a switch that starts again drops all that it is sent, as `not_joined`, until a leader is back.

## Cause

A switch keeps nothing on disk. It needs the log for its table, and for the number of its new life, by which workers tell its packets from the last life's.

## Fix

None was tried. Workers could hand it their table, but it must also not renew a worker whose fence its last life had reported, and only the log knows of those.
So it would need a second kind of life, which carries packets and has no vote.

## Cost

None.

## Tests

Expected to fail:

- `a_switch_that_restarts_while_there_is_no_leader_passes_packets` in `crates/sim/tests/races/switches.rs`

## Known issue

A switch that starts while no coordinator leads carries no traffic until one does. Its `/readyz` says so, so have the router follow that, and restart no switch during an outage of the log.

## Review

Only read. Its race fails as this says.
