+++
status = "mended"
+++

# own-etcd-restore: a restore's own record was too large for etcd, and no coordinator led

## How it showed
An independent test added 17,000 routes after a backup, and restored that into an etcd with its default limit of 1.5 MiB for a request. The leader sent one write of 1.7 MB again and again, and dealt out no slot.

## Cause
[The comparison](../decisions/restore-comparison.md) logs up to 16,384 holdings that the backup lacks, and 256 KiB of differences. After a refusal, the leader took only an operator's change out of the batch.

## Fix
After each refusal the leader halves the largest of those lists. What the restore withholds is never cut.

## Cost
With such an etcd, the history lists fewer differences, and the table remembers less of the lost one, so a second restore may withhold more.
The routes that a comparison cuts are still one write. If they alone pass the limit, the tier waits until the limit is raised.

What remains is open as [restore-cuts-too-large](restore-cuts-too-large.md).

## Tests
- `a_confirmation_that_is_too_large_for_the_log_is_refused_and_a_list_of_differences_is_shortened` in `crates/protocol/tests/rules/restores/comparisons.rs`
