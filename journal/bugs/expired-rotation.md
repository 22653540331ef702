+++
status = "mended"
+++

# expired-rotation: a rotation that is finished too late cuts the nodes off

## How it showed
By a reading of the code. The documents listed it as a limit.

## Cause
Step 2 did not check the new root's date. And step 3 closed the old connections even if the new certificates had expired, so that none could be made again.

## Fix
A new root with under 12 hours left is replaced before it is used, as in [lost-authority](lost-authority.md). A node closes no old connection while one of its roots has expired; it does so at the last step of the rotation that mends that. This was tested on key directories and nodes' key sets, and not on a running tier with expired certificates.

## Cost
A revoked node keeps its open connections until the expired certificates have been replaced.

## Tests
- `a_new_root_that_is_out_of_date_is_replaced_before_any_node_uses_it` in `crates/node/src/keys/tests.rs`
- `a_node_whose_root_has_expired_closes_no_connection` in `crates/node/src/keys/tests.rs`
