+++
status = "mended"
+++

# survivor-unseen: a restore missed the survivors' change

## How it showed

An independent test removed a tenant, and put the log's disks back to before that. The log took one command before it heard its nodes, and was then backed up and restored. The dry run said that the survivor knew of no change, and after `ferry confirm --survivor` the removed tenant opened connections.

## Cause

The leader fetched a survivor's table only if its configuration had a higher version than the backup. A rewound log uses the same versions again.

## Fix

The leader always fetches the newest table of each history. It passes over one only on evidence: the backup's log has been through that very table, by its digest, or the table has the backup's configuration. A restore now carries the backup's digests over for that.

To offer every table that differs would have been simpler. But `--survivor` would then take the configuration of a node that was cut off long before the backup.

## Cost

One table is fetched, and one record logged, in a restore where nothing has changed. While format 9 is active the log does not note the backup's revision, so an operator who changes the configuration before confirming may have to say `--backup`.

## Tests

- `the_backup_of_a_rewound_log_does_not_hide_a_change_whose_version_it_has_used_again` in `crates/protocol/tests/rules/restores/comparisons.rs`
- `a_survivor_with_the_backups_configuration_does_not_undo_a_change_that_was_made_since_the_restore` in `crates/protocol/tests/rules/restores/comparisons.rs`
