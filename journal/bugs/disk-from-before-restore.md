+++
status = "mended"
+++

# disk-from-before-restore: one disk of an earlier log overwrote both good ones

## How it showed

An independent test restored a tier, added five tenants, and restarted the log with one member on a copy of its disk from before the restore.
That member won the election, and the tenants were gone within a second. It was enough that one other member restarted with it.

## Cause

The supervisors compared only the terms and indexes at which their disks end. An emptied log begins again at term 1, with the same ids as before,
so the earlier log's disk looked like the latest.

## Fix

Each disk already had a random name for its log: the identity in the log's head, which is drawn at a founding or a restore. `inspect-disk` now prints
the head, and the supervisors tell each other its history. A running member's supervisor reads it from its own etcd, which needs no quorum.

- A disk whose history differs from the one that both others have does not vote, and is not adopted. It is replaced by a copy.
- Two disks with different histories wait for the third.
- A disk with no tier is behind one that has a tier, whatever their terms.

The head is taken at the end of the Raft log, since the database may lag behind a confirmed restore. Each entry's conditions are evaluated on the way.
A coordinator of the old history may have tried to write its own head to the new log, and that entry must not count.

A random id of the log's own was the other option. The disks of earlier builds would have had none, and the members would have had to agree on one.

## Cost

A supervisor reads the head five times a second, and inspects its disk once more after a copy. A member of an earlier build names no history, and
is compared by its terms alone, so the rule holds once all three are upgraded. Until a tier has been restored into an emptied log, nothing tells
it from the beginning of the earlier one. A disk of the earlier log may then still vote, but the new log has no record to lose.

## Tests

- `a_disk_from_before_a_restore_does_not_replace_the_restored_log` in `crates/ferry/tests/log/disks.rs`
- `a_disk_of_an_earlier_log_never_votes_and_is_never_adopted` and `two_disks_of_different_logs_wait_for_the_third` in `crates/node/src/log/member/plan.rs`
