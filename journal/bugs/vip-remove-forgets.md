+++
status = "mended"
+++

# vip-remove-forgets: `vip remove` could make the table forget a removal that a node lacked

## How it showed
A reading of the code found it. With a node that lacked the last 4,094 removals, the leader accepted `ferry vip remove`, which pushed the oldest out of the table. That node would never have ended those flows.

## Cause
In format 8 the removal of a VIP is a record of its own, which skipped the check that every other change of configuration has.

## Fix
The leader applies the record to a copy of its state, and makes the same check.

## Cost
While a node lacks about 4,096 removals, `vip remove` is refused like any other change that adds one.

## Tests
- `the_removal_of_a_vip_does_not_make_the_table_forget_one_that_a_node_lacks` in `crates/protocol/tests/rules/edits.rs`
