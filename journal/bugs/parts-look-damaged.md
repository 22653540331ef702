+++
status = "mended"
+++

# parts-look-damaged: a large tier's log did not come back after a power cut

## How it showed
An independent test of the fix of [snapshot-deposes](snapshot-deposes.md) added ten VIPs to a tier of 3,000, and killed and started every process. All three sound disks were judged to be damaged, in five runs of five. It was never released.

## Cause
A member checks its database against its Raft log as it starts. It took any write whose condition still held for one that the database lacked, since every write used to move the head that it compared. A heartbeat and a part of a large value do not.
It also read the new condition, that a key exists, as its opposite. So it would have left a confirmed large write out of the head that it reports for a disk.

## Fix
Only a write that changes a key which it compares is judged by its condition. The check knows the new condition, and follows deletions.

## Tests
- `large_values_are_stored_in_small_parts_which_the_next_snapshot_takes_away` in `crates/ferry/tests/log/parts.rs`
