+++
status = "mended"
+++

# format-upgrade: no upgrade from one format to the next keeps connections

It is what is left of [old-backups](old-backups.md).

## How it showed
From outside, in the case `upgrade:by-restarts`. A tier of 2514181 was upgraded as its runbook says, one instance at a time. No new instance joined, the last old one could not drain, and once it was killed 0 of 200 flows passed.
Row D69 of [the promises](../../tools/promises/README.md) says that the runbook's upgrade works as written.

## Cause
A build speaks one format on the wire, and this one's is not that of 2514181.
Nor is it that of a2a8ebea. Format 6 gave [a roster its digest](kept-udp.md#fix), [the hand-over a roster](outlived-switch.md#cost), and [a leader's renewal a reading of its clock](drifting-ages.md#cost). The log's layout is that of formats 4 and 5, whose backups it restores.

## Fix
From format 7 on, a build speaks its own format and the one before, and the log names the active one: see [the decision](../decisions/encoding.md).
**The upgrade from format 6 or earlier still ends every connection**, once. Those builds cannot be changed, and this one does not speak their layouts.

## Cost
Control messages and log records are about four times as long. A patch is one byte longer.

## Tests
- `every_node_is_upgraded_rolled_back_and_upgraded_again_under_load` in `crates/lab/tests/scenarios.rs`
- `the_disks_of_every_release_open_and_the_tier_comes_back_at_its_size` in `crates/ferry/tests/commands/upgrade.rs`

## Review
Found by the check from outside. A review agreed that it is open: in that case the old program and systemd make the stop, and the new one cannot refuse it. The runbook now rolls only if its dry run has passed.

A later review checked the deletion of the marked test `a_tier_of_the_last_format_can_be_rolled`, and agreed with it. The last break was a decision, so the test could never have passed, and
the refusal of a roll from format 6 is still tested. But "mended" rests on a pretended format 8: no upgrade between two released builds has kept connections yet.
