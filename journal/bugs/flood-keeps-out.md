+++
status = "open"
severity = "medium"
breaks = ["B16", "D28", "N37"]
harm = "outage"
summary = "On a crowded machine, a SYN flood at one VIP kept out all of another VIP's connections for a time."
when = "A VIP is flooded with SYNs, or ports are scanned, while the tier's host is short of cores."
effect = "At worst none of another VIP's connections passes in time. The cause has not been found."
remedy = "Give each node its own cores, and limit floods upstream."
mechanism = "Overload and floods"
+++
# flood-keeps-out: in a SYN flood, another VIP's connections did not pass

## How it showed
In [the last check of format 9](../runs/last-check-of-format-9.md), none of 200 connections to another VIP passed at the worst moment of `flood:syns`. In `flood:scan`, 143 to 165 did.

## Cause
Not known. The switches shed over five million packets in the first run, and the machine was crowded. It has not been repeated on idle cores.

## Tests
None is marked, since it is not known to fail on idle cores. `tools/promises/run flood:syns flood:scan` has shown it.
