# damaged-disk: one wrong bit on one disk of the log is copied over the two good ones, and into backups

**Mended.**

## How it showed
One bit turned in the leading member's database. The runbook's restart of one host at a time left all three disks damaged, and connections went to a backend that nobody had
configured. With the bit in a snapshot, `ferry backup` said "Saved" of a file that could not be restored.

## Cause
etcd's database has no checksums, and Ferry added none. Every restart replaces a member's disk with the leader's. A backup was never replayed before it was needed.

## Fix
- Each value ends with a digest of its key and itself. A reader that finds a bad one warns, and asks the other members.
- A member checks its own disk before it starts, and any copy before it installs it: each digest, each value's revision, and that the batches run from the snapshot to the head.
  If the leader's disk is bad it copies the other's.
- A backup is replayed, with a coordinator's checks, before it is written.

etcd's own bookkeeping (its index, its list of members) has no digest. Damage there is noticed only if etcd trips over it, and was not tried. A running member is not mended until
it is restarted; if the bit is in the head, by the code no coordinator leads until then, and each says why.

## Cost
32 bytes and one SHA-256 for each value, and a new format of the log. Not measured.

## Tests
- `restarts_do_not_spread_one_disks_damage_to_the_other_two` in `crates/ferry/tests/log/damage.rs`
- `a_disk_that_lacks_a_batch_is_a_damaged_one` in `crates/ferry/tests/log/damage.rs`
- `no_backup_is_saved_from_a_damaged_disk` in `crates/ferry/tests/log/backups.rs`
- `no_backup_is_saved_that_could_not_be_restored` in `crates/ferry/tests/log/backups.rs`

On the shipped program the two good disks stay good, the third is mended by its restart, and connections go to the right backend.
