+++
status = "open"
severity = "low"
breaks = []
harm = "delay"
summary = "After all three log disks have been full, the log has no quorum for about 30 s more."
when = "The disks of all three members fill, and are cleared."
effect = "No coordinator leads for about 30 s more. Traffic goes on."
remedy = "Give the log disks of its own."
mechanism = "The log and its witnesses"
+++
# quorum-after-full-disks: the log is slow to return after all its disks were full

## How it showed
In an independent test at 2c715550, all three members' disks were filled and then cleared. The log had no quorum for about 30 s more, three times.

## Cause
This is inferred. A member that is copying the log waits for a source that has stopped, and that source waits for it.

## Tests
None has been written yet.
