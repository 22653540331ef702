# Leaving format 7

## The problem
Until ad4df48b a tier could run in format 7 with nodes of two builds. Several fixes that keep customers apart need facts that format 7 does not record, so they were off, or worked only once every switch had the new build:
[unmended-in-format-7](../bugs/unmended-in-format-7.md). The branches for it were in 29 files.

## Options
| option | verdict |
| --- | --- |
| Go on narrowing the cases | Tried three times. What was left is decided by the old process, which no new build can change. |
| Refuse every hand-over while format 7 is active | About 80 more lines, by estimate, and old switches would still join fragments unchecked. Not built. |
| **Speak only formats 8 and 9** | Chosen. It is the rule that every later release follows anyway: a build speaks its own format and the one before. |

## What stays
Logs and backups of format 7 are replayed by the rules under which they were written, so the branches in `wire/src/table.rs`, `removal.rs`, `vip/` and `state/rollout.rs` stay.
A restore or a migration then raises the table to format 8 by `RoutingTable::raise_format`, which makes the conversion that a finalization makes: a backend's port goes on being steered in both protocols.
It leaves the version alone, since survivors of the lost log are compared with the backup by their versions.

## When a log may be migrated
The migration of formats 4 to 6 waited only for the log's head to stand still for three seconds. To extend that to format 7 looked enough, and is not.
Switches renew leases with no leader, so an operator who restarts all the coordinators with the new build has a tier that still forwards, and a log that stands still. The migration would have ended every connection.

Nodes dial every coordinator three times a second, and their hello names their formats. So a coordinator migrates only if no node of an older build is connected, and none has called for three seconds.
Otherwise it names the host and the step to take, and the old coordinator can be put back. A coordinator that reaches the log but no node still migrates. That is safe, as a restore is, but ends the connections.
