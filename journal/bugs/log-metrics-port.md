+++
status = "mended"
+++

# log-metrics-port: a host with no keys makes a member of the log take any amount of memory

## How it showed
2,000 connections to the metrics port each sent 1 MB of a header, and waited. etcd went from 58 MB to 3.8 GB.

## Cause
etcd's own port for metrics has no timeout, and no limit on callers.

## Fix
The supervisor serves that port with the same bounded server as every other node, and fetches each answer from etcd's TLS port.

## Cost
A TLS handshake for each scrape, and scrapes are answered one at a time.

## Tests
- `a_caller_with_no_keys_cannot_make_a_member_hoard` in `crates/ferry/tests/log/contract.rs`

On the shipped program the member goes from 57 MB to 63 MB, and still answers.

## Review
Read, and its test was run again and again on a busy machine. Nothing was found.
