+++
status = "mended"
+++

# slow-survivor: a restored tier served before a survivor's table had arrived

## How it showed

An independent test removed a tenant after the backup, in a tier whose table has 6.7 MB, and restored it behind a link of 20 Mbit/s. The dry run named no survivor, a plain `ferry confirm` succeeded, and the removed tenant opened connections. Every switch had the removal on its disk.

## Cause

The leader knew from the switches that they had another table, but counted only tables that had arrived. It also asked one more node each second, and the copies slowed each other.

## Fix

From a node's announcement until its table has come, the leader deals out no slot and refuses a confirmation. There is no time limit, since the node's later reports wait behind its table. `ferry confirm` waits for up to 30 s, and says for whom.
The leader waits twice as long before it asks each further node, up to 8 s.

## Cost

If the only node with that table stops after it has announced it, the operator must start it again or say `--backup`.

## Tests

- `nothing_is_confirmed_or_dealt_out_while_a_survivors_table_is_on_its_way` in `crates/protocol/tests/rules/restores/comparisons.rs`
