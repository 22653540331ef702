+++
status = "mended"
+++

# early-hints: a check failed on `103 Early Hints`

## How it showed
A reading of the code found it, and an independent test then saw a backend fail its checks that sent 103 before its 200.

## Cause
A check read only the first status line.

## Fix
It skips interim responses, within the first 8 KiB.

## Cost
None.

## Tests
- `an_http_check_goes_by_the_status_however_it_is_cut_into_segments` in `crates/protocol/src/worker/health_check.rs`
