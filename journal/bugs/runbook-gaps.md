+++
status = "open"
severity = "low"
breaks = ["D69"]
harm = "lost packets"
summary = "The runbook's upgrade leaves the old announcer running and fails with automatic ids, and its steps for a new switch leave out BGP."
when = "A tier with BGP or with `ferry-instance@auto` is upgraded, or gets a switch, by the runbook's commands."
effect = "The commands fail or leave an old process. With an announcer of ad4df48b, each reload of BIRD loses some packets."
remedy = "Restart `ferry-announce` in an upgrade, give `ferry roll` the unit `'ferry-instance@*'`, and set up BGP on a new switch's host."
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

## A fix to try
Restart every long-running unit in the upgrade's commands, complete the other steps, and have `tools/follow-runbook` try them.

## Tests
None has been written yet.
