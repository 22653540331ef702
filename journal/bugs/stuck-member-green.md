+++
status = "mended"
mechanism = "The log and its witnesses"
+++
# stuck-member-green: a member of the log whose disk hangs was shown as healthy

## How it showed
An independent test made the syncs of a follower hang. The status had no problem and no alert fired, and a plain restart of another member then left the tier with no leader.

## Cause
Coordinators asked each member only whether it knew of a leader, and the alert went by the same fact. A member that is stuck in a sync goes on giving its last answer.

## Fix
Coordinators ask each member for a linearizable read, which it answers only once it has caught up. `ferry_coordinator_lost_log_members` counts those that do not, and `FerryLogMemberLost` pages after five minutes.

## Cost
None.

## Tests
- The case `control-hosts:stuck-member` in `tools/promises/cases/control_hosts.py`
- `deploy/alerts-test.yml`, for `promtool test rules`
