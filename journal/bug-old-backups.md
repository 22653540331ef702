# old-backups: a backup of an earlier format cannot be restored, and the runbook's upgrade across formats ends every connection

**Partly mended.**

## How it showed
`ferry restore` refused a backup of format 1. By the runbook's restarts, the first new instance never joined, the last old one could not drain, and 0 of 200 flows passed once
systemd would have killed it. No error named a format.

## Cause
A build read one format alone, and nothing pinned its bytes. Nothing compared formats before an upgrade began.

## Fix
- A restore reads formats 1 to 3, whose layouts are frozen in `coordinator/backup/old.rs`. 2 and 3 differ only in messages.
- An old log is replayed by today's rules, which may count the table's versions otherwise, and a worker's life is named for one. So old records are matched to lives by the worker's name.
- `tools/pin-format` makes golden backups. Those of formats 1, 2 and 3 came from the programs of ea7ab77, 04d2d65 and 2514181. A test fails if today's layout changes.
- `ferry roll` refuses a tier of another format before it drains anything, and the runbook asks it before the new program is installed anywhere. Nodes, coordinators and
  `ferry backup` name both formats, and the way that works. A member of the log leaves an old disk alone, and exits.

No upgrade across formats keeps connections, and the runbook says so. Whoever skips the check, ignores a new instance that never becomes ready, and kills the last old one, still ends
its flows: the old program cannot be taught to refuse that. Format 1 is read as ea7ab77 had it. Builds before 645ca1d, such as b04e135, wrote another layout under the same number, with
no histories and with halves of ports. Reading those was not tried. They begin with a time where a later one has 0 or 1, so they are always refused. Builds between those and d051b3e
had layouts of their own too, and a file that does not decode to its last byte is refused.

## Cost
About 300 lines of frozen types, and 330 KB of golden files. The status has a new field, `format`. From format 1, a `hold_deadline` under 20 ms becomes 20 ms. A request that comes again
with a key from an older format's backup is not run again, but gets 409 and not its first verdict.

## Tests
- `a_backup_of_every_format_is_restored_to_what_its_own_program_showed` in `crates/ferry/tests/log/backups.rs`
- `the_slots_of_an_old_backup_have_the_owners_that_they_had` in `crates/ferry/tests/log/backups.rs`
- `the_layout_of_the_log_changes_only_with_its_format` in `crates/ferry/tests/log/backups.rs`
- `a_backup_of_a_layout_that_was_never_released_is_refused` in `crates/ferry/tests/log/backups.rs`
- `a_hold_deadline_that_only_format_1_allowed_is_raised_to_the_least_of_today` in `crates/ferry/tests/log/backups.rs`
- `a_backup_of_the_earliest_builds_is_read` in `crates/ferry/tests/log/backups.rs`, which is expected to fail
- `a_disk_of_an_older_format_is_refused_and_not_called_damaged` in `crates/ferry/tests/log/damage.rs`
- `a_roll_to_another_format_is_refused_before_anything_is_drained` in `crates/ferry/tests/commands/upkeep.rs`

Against real tiers of formats 1, 2 and 3, `ferry roll` exited with 2, and 200 of 200 flows passed afterwards. A backup, a stop and a restore then gave a tier with the same
configuration and size, which passed 200 new flows. The first reproduction kills the old instances regardless: it still ends the flows, after errors that name both formats.

## Known issue
`ferry restore` refuses a backup that was taken by one of the earliest builds, from before commit 645ca1d. Restore it with the program that took it, save the output of `ferry config`, and found a new tier from that file. No upgrade from one format to another keeps connections: `ferry roll` refuses it, so use the runbook's backup and restore, and never restart the instances one by one.

## Review
By reading the history: the layout of formats 2 and 3 never changed, and the earliest of format 1 cannot be misread, but is not read. No old program was run again.
