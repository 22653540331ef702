+++
status = "mended"
+++

# old-backups: a backup of an earlier format cannot be restored, and the runbook's upgrade across formats ends every connection

That is so of the backups. The upgrade is [a bug of its own](format-upgrade.md).

## How it showed
`ferry restore` refused a backup of format 1. By the runbook's restarts, the first new instance never joined, the last old one could not drain, and 0 of 200 flows passed once
systemd would have killed it. No error named a format.

## Cause
A build read one format alone, and nothing pinned its bytes. Nothing compared formats before an upgrade began.

## Fix
- A restore reads formats 1 to 3, whose layouts are frozen in `coordinator/backup/old`. 2 and 3 differ only in messages. It reads 4 and 5 too, whose log is laid out as today's.
- An old log is replayed by today's rules, which may count the table's versions otherwise, and a worker's life is named for one. So old records are matched to lives by the worker's name.
- `tools/pin-format` makes golden backups. Those of formats 1, 2 and 3 came from the programs of ea7ab77, 04d2d65 and 2514181. A test fails if today's layout changes.
- `ferry roll` refuses a tier of another format before it drains anything, and the runbook asks it before the new program is installed anywhere. Nodes, coordinators and
  `ferry backup` name both formats, and the way that works. A member of the log leaves an old disk alone, and exits.

No upgrade across formats keeps connections, and the runbook says so. Whoever skips the check, ignores a new instance that never becomes ready, and kills the last old one, still ends
its flows: the old program cannot be taught to refuse that. Three layouts were called format 1 on main. That of ea7ab77 begins with 0 or 1, and the two earlier ones with a time. Those are in
`coordinator/backup/old/early.rs`, and are told apart by which decodes to its last byte. Their golden files came from the programs of ed2725e and b04e135, by the steps of `tools/pin-format` that those had commands for.
Single commits between these had passing layouts of their own, which are refused.

## Cost
About 550 lines of frozen types, and 450 KB of golden files. From the two earliest layouts, `dns_ntp` becomes `udp`, each peer may speak for every side as it did, and `egress_guard` and the keys of requests are dropped. The status has a new field, `format`. From format 1, a `hold_deadline` under 20 ms becomes 20 ms. A request that comes again
with a key from an older format's backup is not run again, but gets 409 and not its first verdict.

## Tests
- `a_backup_of_every_format_is_restored_to_what_its_own_program_showed` in `crates/ferry/tests/log/backups.rs`
- `the_slots_of_an_old_backup_have_the_owners_that_they_had` in `crates/ferry/tests/log/backups.rs`
- `a_backup_of_a_layout_that_was_never_released_is_refused` in `crates/ferry/tests/log/backups.rs`
- `a_hold_deadline_that_only_format_1_allowed_is_raised_to_the_least_of_today` in `crates/ferry/tests/log/backups.rs`
- `a_disk_of_an_older_format_is_refused_and_not_called_damaged` in `crates/ferry/tests/log/damage.rs`
- `a_roll_to_another_format_is_refused_before_anything_is_drained` in `crates/ferry/tests/commands/upkeep.rs`

Against real tiers of formats 1, 2 and 3, `ferry roll` exited with 2, and 200 of 200 flows passed afterwards. A backup, a stop and a restore then gave a tier with the same
configuration and size, which passed 200 new flows. The first reproduction kills the old instances regardless: it still ends the flows, after errors that name both formats.

## Review
By reading the history: the layout of formats 2 and 3 never changed. The reader of the two earliest layouts is checked only by its golden files. Their comparison leaves out `egress_guard` alone, which is obsolete.
