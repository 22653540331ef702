+++
status = "open"
severity = "high"
breaks = ["D69"]
when = "The tier is upgraded to a build with another format."
effect = "Every connection ends."
remedy = "Back up and restore at a quiet time."
+++

# format-upgrade: no upgrade from one format to the next keeps connections

It is what is left of [old-backups](old-backups.md).

## How it showed
From outside, in the case `upgrade:by-restarts`. A tier of 2514181 was upgraded as its runbook says, one instance at a time. No new instance joined, the last old one could not drain, and once it was killed 0 of 200 flows passed.
Row D69 of [the promises](../../docs/promises.md) says that the runbook's upgrade works as written.

## Cause
A build speaks one format on the wire, and this one's is not that of 2514181.
Nor is it that of a2a8ebea. Format 6 gave [a roster its digest](kept-udp.md#cost), [the hand-over a roster](outlived-switch.md#cost), and [a leader's renewal a reading of its clock](drifting-ages.md#cost). The log's layout is that of formats 4 and 5, whose backups it restores.

## Fix
None was tried. The new program refuses such a roll, and the runbook has another way, which ends every connection. To keep them, a build would have to speak the last format too, until every node was new.

## Cost
None, as nothing has changed.

## Tests
Expected to fail: `a_tier_of_the_last_format_can_be_rolled` in `crates/ferry/tests/commands/upkeep.rs`.

## Known issue
No upgrade from one format to another keeps connections, and this build's format is new. `ferry roll` refuses it. Use the runbook's backup and restore at a quiet time, and never restart the instances one by one.

## Review
Found by the check from outside. A review agreed that it is open: in that case the old program and systemd make the stop, and the new one cannot refuse it. The runbook now rolls only if its dry run has passed.

## The conditions in full
No upgrade from one format to another keeps connections, and this build's format is new. `ferry roll` refuses it. Use the runbook's backup and restore at a quiet time, and never restart the instances one by one.
