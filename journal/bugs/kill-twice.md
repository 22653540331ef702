+++
status = "mended"
+++

# kill-twice: a kill that was repeated with its key ended later connections

## How it showed
An independent test hung up half a second into a kill, or killed the leader then. The first try ended 27 flows, and its repeat ended their 27 replacements.

## Cause
The key was logged only after the walk through the slots, by a handler that was dropped with its connection.

## Fix
The key is logged before the walk, as a kill that has seen no slot, and the outcome then replaces that. The walk runs in a task of its own.

## Cost
A kill takes two more writes of the log. After a leader's death a repeat cannot say how many flows were ended. It calls every slot unseen, and `ferry flow kill` then asks for those under a new key.

## Tests
- `a_kill_whose_leader_is_replaced_after_the_walk_does_not_walk_again` in `crates/node/src/api/repeat_tests.rs`
- `a_kill_or_a_removal_that_comes_again_with_its_key_changes_nothing_more` in `crates/ferry/tests/commands/watching/editing.rs`
