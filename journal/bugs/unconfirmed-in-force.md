+++
status = "mended"
+++

# unconfirmed-in-force: a change was called in force while the nodes of a lost log ignored it

## How it showed

An independent test removed a tenant between `ferry restore` and `ferry confirm`, and gave its range to another. Both commands said that the change was in force everywhere. The old nodes went on serving, and all 50 answers for the new tenant went to the removed one's next hop.

## Cause

A change waited only for the nodes that the table lists, and a restored table lists none.

## Fix

A change is in force only when the leader could deal out slots, which is its evidence that no node of another history serves. That holds whether or not the old nodes are heard.

The same mistake left out a worker that is fenced: the table no longer lists it, but it serves until its lease has run out. It is now waited for too.

## Cost

Before the confirmation such a command exits with 1 at once, and the API answers 202. A change that is made during a failover waits for the fence to expire.

## Tests

- `no_change_is_in_force_while_the_nodes_of_the_lost_log_may_serve` in `crates/sim/tests/races/confirmations.rs`
- `a_change_is_not_in_force_while_a_fenced_worker_that_lacks_it_may_have_a_lease` in `crates/protocol/tests/rules/upkeep.rs`
