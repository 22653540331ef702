+++
status = "mended"
+++

# big-log: the log grows too large to read, and then no coordinator leads and no backup can be taken

## How it showed
After 1,000 changes of a configuration with 4,096 VIPs the database had 259 MB. Over links of 1 Gbit/s no restarted coordinator led, and `ferry backup` failed.

## Cause
A snapshot came every 1,024 batches, whatever their size. A reader takes them all in one answer, and began afresh after 2 s.

## Fix
A snapshot also comes after 2 MiB of batches. A backup or a restore waits 30 s for each answer.

## Cost
More snapshots while a large configuration is being changed: about one in ten changes at that size. Each batch is encoded once more.

## Tests
- `the_log_stays_small_enough_for_one_read` in `crates/protocol/tests/rules/upkeep.rs`

On the shipped program the database has 21 MB after the same changes. The backup is saved, and restarted coordinators lead.

## Review
Only read. Nothing was found.
