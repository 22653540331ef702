+++
status = "mended"
+++

# who-neighbour: another tier's restore makes `ferry who` say that nobody had a live flow's port

## How it showed
An independent test ran two tiers, restored the second, and gathered all their files. The answer for ten live flows of the first was that nobody had their ports. It came with the fix of [who-clone](who-clone.md).

## Cause
A file that spans a restore names two histories, and only files that named one counted towards the time in which a tier ran.

## Fix
That time is kept for each history within a file. A later tier counts as a successor only if it took over a worker of the port's own tier.

## Cost
None.

## Tests
- `nor_does_another_tiers_file_that_spans_its_restore` in `crates/node/src/nat_log/tests/files.rs`
