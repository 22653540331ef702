+++
status = "mended"
+++

# who-forward-never-ends: `ferry who` names a forward that a restore has ended

## How it showed
An independent test added a forward after a backup, and restored that backup on empty hosts. For all later times `ferry who` named the forward and its tenant, with no end.
`ferry init --old-tier-stopped` did the same.

## Cause
Only a line with no backends ended a forward. Workers write that for a VIP which their own history has removed, and the new history had never had this one.

## Fix
The reader ends a forward where a later history begins, unless that history repeats it. It does so only if the logs show who took every slot of that history, since one of those workers would have the repeat.

## Cost
None.

## Tests
- `a_forward_ends_where_a_history_begins_that_does_not_have_it` in `crates/node/src/nat_log/tests/restores.rs`
- `a_failover_ends_no_forward_though_the_beginning_of_its_history_has_been_pruned` in `crates/node/src/nat_log/tests/restores.rs`
