+++
status = "mended"
+++

# old-authority: an `authority.json` from a backup overwrites newer keys

## How it showed
An independent test put back a copy from before the last rotation. `ferry keys issue` then replaced the working files with the retired generation's. It also did not make a node's key again if only that file was lost.

## Cause
The state was never compared with the other files, and a certificate was taken as proof that its key was there.

## Fix
A state that is behind `ca.pem` or the coordinators' certificate is refused, with the way on. A certificate whose key is missing is issued afresh.

## Cost
None.

## Tests
- `an_authority_from_a_backup_does_not_overwrite_newer_files` in `crates/node/src/keys/tests.rs`
- `a_node_whose_key_is_lost_is_issued_another` in `crates/node/src/keys/tests.rs`
