+++
status = "mended"
+++

# who-two-tiers: `ferry who` mixes up the logs of two tiers

## How it showed
An independent test kept two tiers' logs in one archive. Two minutes after the second was founded, `ferry who` said that nobody had the first tier's live ports.

## Cause
Slots were known by their numbers alone, so one tier's founding or failover emptied the other's slots, and its files covered the other's gaps.

## Fix
Each list of slots now names its tier. The files of a tier that ran beside the one that names the port are left out. If none or several name it, the answer is uncertain.

An older file names its tier only when a slot moves, or by joining on to a file that does. Old files with neither cannot be told apart, and must still be kept in separate folders. No reader could do better: a worker of each tier may have written the very same bytes, since such a file has only times, slot numbers and flows, and the right answer depends on which tier it came from.

## Cost
Such an archive is read twice. Each list of slots is 70 bytes longer.

## Tests
- `another_tiers_files_neither_end_a_flow_nor_cover_a_gap` in `crates/node/src/nat_log/tests/files.rs`
