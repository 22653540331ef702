+++
status = "mended"
+++

# small-mss: segments were larger than their receiver's MSS

## How it showed

A server announced an MSS of 1,060, and got packets of 1,280 bytes from a tenant on a virtual link. Its link dropped them, which was 43% of an upload's packets.

## Cause

The switch cut large packets to a constant.

## Fix

From format 9 on a flow keeps the smaller of its two ends' MSS, and the worker cuts the switch's pieces to that. [The decision](../decisions/in-a-cards-place.md) has the options.

## Tests

- `no_segment_exceeds_its_connections_mss_even_after_a_move` in `crates/ferry/tests/commands/offload.rs`
