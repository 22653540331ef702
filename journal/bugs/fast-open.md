+++
status = "mended"
+++

# fast-open: a SYN with much data was cut in two

## How it showed

Over a virtual link, TCP Fast Open with 1,300 bytes failed five times of five.

## Cause

The second piece had neither SYN nor ACK, and was dropped as `tcp_flags`.

## Fix

A SYN is never cut. Nor is a reset, or a segment with an MD5 or TCP-AO signature.

## Tests

- `a_syn_with_much_data_arrives_whole` in `crates/ferry/tests/commands/offload.rs`
- `a_syn_a_reset_and_a_signed_segment_stay_whole` in `crates/wire/tests/offload.rs`
