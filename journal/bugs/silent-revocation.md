+++
status = "mended"
+++

# silent-revocation: the status does not show an unfinished revocation

## How it showed
The documents listed it as a limit. A stolen key works until the last step, and nothing reminded the operator of that.

## Cause
The status looked only at the keys' dates, and at refused files.

## Fix
The status and the page warn while any node accepts two generations. No node knows of a revocation before it has the files of step 1, so the warning begins then.

## Cost
A warning during every rotation.

## Tests
- `a_revocation_is_a_problem_until_the_old_keys_are_refused` in `crates/node/src/keys/tests.rs`
