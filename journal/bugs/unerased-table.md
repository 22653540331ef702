+++
status = "open"
severity = "low"
breaks = ["D54"]
harm = "outage"
summary = "A crashed switch whose state directory hangs never joins again."
when = "A switch crashes, and its state directory hangs or cannot be written when it starts again."
effect = "It does not join, and stays unready, though a coordinator leads. The other switches carry its traffic."
remedy = "Mend the disk, or start the switch with another `--state-dir` and never go back to the old one."
+++

# unerased-table: a switch that cannot erase its table does not join

## Why it is still a bug
A state directory that works is an ordinary thing to require, and to stay out loses no packet, since the router uses the other switches. A switch refuses to start with a `--state-dir` that cannot be written, and warns when a write fails.
But a disk that hangs shows only as a switch that stays unready. The switch could say that it is waiting for its disk, and does not. Once it does, this is a requirement.

## Cause
Since the fix for [replaced-recovery](replaced-recovery.md), a switch erases the table on its disk before it asks the log to replace its last incarnation. It waits for that without a limit. A disk that is merely full can still erase.

## Fix
None has been tried. To join after a bounded wait would bring back the lost packets of replaced-recovery, after a second crash with no leader in reach.

## Tests
Expected to fail: `a_switch_whose_disk_hangs_joins_again_after_a_crash` in `crates/sim/tests/races/recoveries.rs`.
