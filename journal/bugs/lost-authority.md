+++
status = "mended"
+++

# lost-authority: a key directory that has lost `authority.json` cannot be rotated

## How it showed
An independent test deleted the file. With a node that had its own certificate, the rotation stopped at step 1, and asked for files that it had not written. After step 1, every command was refused.

## Cause
The state was rebuilt with no nodes, and only from a `ca.pem` with one root.

## Fix
The state is rebuilt from the other files at any step, and the nodes from their folders, which keep their own certificates. If the new root's key is lost before any node uses it, step 1 is taken again with another root of the same generation. That root's subject counts the replacements, so a node takes it, and still refuses the one that it replaced, or one from another copy of the directory.

## Other options
Letting a node drop the unused root would need no new mark. But a stale copy of its files would then cut it off from peers that have gone on to step 2.

## Cost
One more step in that case. Nodes of format 7 refuse a replaced root, and must be upgraded first.

## Tests
- `a_directory_that_loses_its_authority_at_any_step_can_be_rotated` in `crates/node/src/keys/tests.rs`
