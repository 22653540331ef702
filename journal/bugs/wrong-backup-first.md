+++
status = "mended"
+++

# wrong-backup-first: a mistaken restore spoiled the right one

## How it showed

An independent test of [the comparison](../decisions/restore-comparison.md) restarted every node, restored an old backup, and then the newest. The newest lost its later routes. No release had this.

## Cause

The nodes ran the old backup's configuration, and were taken to know better than the newest.

## Fix

A table now says how far it knows each earlier history. If it lacks changes of the backup's, only the hosts that named tenants have lost in its own history are withheld. Its other differences are only listed.
A restored table of format 7 says nothing of earlier histories, and is treated in the same way. There the fault had needed no restart.

## Tests

- `the_operator_must_choose_if_a_survivor_differs_and_gets_either_configuration_whole` in `crates/protocol/tests/rules/restores/comparisons.rs`. The merging that had this bug has been [deleted](../decisions/restore-confirmation.md).
