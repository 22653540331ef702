+++
status = "mended"
+++

# viewer-memory: a viewer could exhaust a coordinator's memory

## How it showed

In an independent test 100 unfinished requests of 32 MiB with the viewer's token took a coordinator to 3.3 GB.

## Cause

A coordinator keeps each request's body, so that it can pass it to the leader. Every token was allowed the size of the largest configuration.

## Fix

A viewer's request may have a body of 64 KiB. All 256 connections then hold 16 MiB.

## Cost

None.

## Tests

- `only_the_operator_may_send_a_large_body` in `crates/node/src/api/relay.rs`
