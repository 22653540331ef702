+++
status = "mended"
+++

# damaged-disk: one wrong bit on one disk of the log is copied over the two good ones, and into backups

## How it showed
One bit turned in the leading member's database. The runbook's restart of one host at a time left all three disks damaged, and connections went to a backend that nobody had
configured. With the bit in a snapshot, `ferry backup` said "Saved" of a file that could not be restored.

## Cause
etcd's database has no checksums, and Ferry added none. Every restart replaces a member's disk with the leader's. A backup was never replayed before it was needed.

## Fix
- Each value ends with a digest of its key and itself. A coordinator that is given a bad one, to a read or to a write, warns and asks the other members.
- A member checks its own disk before it starts, and any copy before it installs it: each digest, each value's revision, and that the batches run from the snapshot to the head.
  A copy must also list the members that `--members` does. If the leader's disk is bad it copies the other's.
- A backup is replayed, with a coordinator's checks, before it is written.

- etcd's own records have no digest, but each is known beforehand or follows from something that has one (`tools/etcd/records.go`). A member's id is a hash of its address, the voters are the members,
  and there are no leases, accounts or unknown keys. The database's place in the Raft log must be an entry of that log, which has checksums, and must pass over no write that would land.
  A copy's place must lie between what its source had in memory just before and just after.
- etcd sends a whole database to a running member that is over 1,000 entries behind. Its supervisor notices the new file and checks it, and if it is bad stops etcd, and copies as above.

What passes does no harm (reasoned): a member's name or client address, which it publishes again at each start, a key's count of versions, an earlier compaction, and a place that is too early, since a write of Ferry's lands only once.
A running member is not mended until it is restarted.

## Cost
32 bytes and one SHA-256 for each value, and a new format of the log. While the leading member's head is damaged, each write is sent again to all three, with a warning.
That member applies none of them, so it also has no old revision compacted, and the two good disks grow towards etcd's quota until it is restarted. Not measured.
`versions` in `records.go` must grow when etcd is upgraded, or every disk would be called damaged; the tests of the log then fail.

## Tests
- `restarts_do_not_spread_one_disks_damage_to_the_other_two` in `crates/ferry/tests/log/damage.rs`
- `a_disk_that_lacks_a_batch_is_a_damaged_one` in `crates/ferry/tests/log/damage.rs`
- `a_damaged_list_of_members_is_not_copied` in `crates/ferry/tests/log/damage.rs`
- `writes_go_on_while_the_leaders_head_is_damaged` in `crates/ferry/tests/log/damage.rs`
- `a_disk_with_a_wrong_bit_in_etcds_own_records_is_a_damaged_one` in `crates/ferry/tests/log/damage.rs`
- `a_database_that_claims_a_write_which_it_lacks_is_a_damaged_one` in `crates/ferry/tests/log/damage.rs`
- `a_member_that_was_far_behind_does_not_keep_the_leaders_damage` in `crates/ferry/tests/log/damage.rs`
- `a_log_that_nobody_has_written_to_is_not_a_damaged_one` in `crates/ferry/tests/log/damage.rs`
- `a_wrong_bit_in_etcds_own_records_is_not_copied` in `crates/ferry/tests/log/damage.rs`
- `no_backup_is_saved_from_a_damaged_disk` in `crates/ferry/tests/log/backups.rs`
- `no_backup_is_saved_that_could_not_be_restored` in `crates/ferry/tests/log/backups.rs`

On the shipped program the two good disks stay good, the third is mended by its restart, and connections go to the right backend.

## Review
A wrong bit in the leader's list of members was copied by a restart, and one in its head stopped every write. Both are mended.
The test of restarts could pass without meeting the damage, and its helper could race etcd for a page. It now holds the member still, and goes on until the damage has been refused.
A second review read both mends, and had a deposed coordinator write on the last head that the damaged member took: it is refused.
The checks of etcd's own records called a sound disk damaged if the log had stood empty for five seconds, as before `ferry init` or a restore. After a restart of all three, none would ever have started. That is mended. A second reader saw its test fail without the mend, and found by reading that a database which has lost its keys after a later compaction is still refused.
No other false verdict came from 90 disks that were taken under load, as members caught up, restarted or lost power.
