+++
status = "mended"
+++

# slow-restore: `ferry restore` hangs in silence over an ordinary remote link

## How it showed
With the coordinators up, a backup of 164 KB over 10 Mbit/s and a round trip of 20 ms gave no word in 60 s.

## Cause
Its write had to name the exact head, which the leader of the empty log changes every 200 ms, and it tried for ever.

## Fix
The write compares only that the log has no batch and no snapshot, and a key that this restore has just written, so that a late copy fills no later log. The loop is gone.

## Cost
One more key in etcd.

## Tests
- `a_restore_from_afar_is_not_outrun_by_the_leader_of_the_empty_log` in `crates/ferry/tests/log/backups.rs`
- `a_backup_fills_an_empty_log_and_no_other` in `crates/ferry/tests/log/backups.rs`

On the shipped program the same restore takes 0.3 s.

## Review
Read for a race with a founding, a second restore and a late copy, and its test was run again and again on a busy machine. Nothing was found.
