+++
status = "mended"
+++

# who-old-forward: after an upgrade, `ferry who` says that nobody had an older forward

## How it showed
An independent test rolled a tier of 1f2b04bf, which logs no forwards, and asked about six of them at a time before that. Each answer was that nobody had the port. It came with the fix of [who-forward-cut](who-forward-cut.md).

## Cause
A worker that started logged every forward as new, and the reader took that for its beginning.

## Fix
The forwards of a worker's first table are logged as not new.

## Cost
None.

## Tests
- `a_worker_that_starts_calls_no_forward_new` in `crates/node/src/nat_log/tests.rs`
