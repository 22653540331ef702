+++
status = "mended"
+++

# refused-revoke: a refused `ferry keys revoke` revokes the node all the same

## How it showed
In an independent test it exited with 2, since a coordinator was down. A routine rotation later cut the instance off.

## Cause
The revocation was saved before the first step had been allowed.

## Fix
It is saved with that step. During a rotation it must be saved at once, so that the node gets no more files; a step that then fails exits with 1, and says that the revocation is saved. Repeating the command carries on.

## Cost
None.

## Tests
- `a_coordinator_and_a_switch_are_revoked_while_an_instance_is_down` in `crates/ferry/tests/commands/watching/keys.rs`
