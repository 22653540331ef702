+++
status = "mended"
mechanism = "Commands, the API and upkeep"
+++
# runbook-gaps: some of the runbook's steps fail or are incomplete

## How it showed
An independent test followed the runbook under systemd at 2c715550.

- The upgrade left the old `ferry announce` running, and `ferry upgrade finalize` did not object. With the announcer of ad4df48b, six of seven reloads of BIRD then lost 21 to 38 packets. After its restart, four lost none.
- On a host with `ferry-instance@auto`, the upgrade's `ferry roll` started a second unit, which kept crashing. That was seen once.
- With BGP, the commands for adding a switch failed. They leave out the edge address, BIRD and the router.
- By reading, the units fix their ports, so a host can run only one switch by them. The multiplexer's unit then has nothing to join.

## Cause
The runbook's test does none of these things, or does the missing step itself.

## Fix
The upgrade restarts `'ferry-instance@*'`, and then the announcer and the scheduler, with its multiplexer, on each host that runs them. The steps for a new switch give it the edge address, BIRD and a place on the router.
A switch's unit reads a file of its own after `ferry.env`, so a host can run several at different addresses. That last has not been run.

`tools/follow-runbook` now upgrades a host with an automatic id and hosts with a scheduler, and demands that every process runs the new program. It has the new switch announced, and reboots two control hosts in turn.
Each of its hosts has a firewall that lets in only what the runbook's table lists.

## Cost
None.

## Tests
- `the_upgrade_restarts_every_unit_that_keeps_running` in `crates/ferry/tests/commands/units.rs`
- `make deb-test`
