+++
status = "open"
severity = "low"
breaks = ["B8"]
harm = "lost packets"
summary = "Over virtual links, TCP segments can be larger than their receiver's MSS."
when = "A host leaves segmentation to its network card, and the far end's MSS is under 1,240."
effect = "The receiver's link drops the segments that are too large, which was 43% of one upload's packets."
remedy = "Turn the offload off on that host, with `ethtool -K vxlan tx off`."
+++

# small-mss: segments are larger than their receiver's MSS

## How it showed

A server announced an MSS of 1,060, and got packets of 1,280 bytes from a tenant on a virtual link. Its link dropped them, which was 43% of an upload's packets.

## Cause

The switch cut large packets to a constant.

## Fix

Commit ffd0cd19 has one: a flow keeps the smaller of its two ends' MSS, and the worker cuts the switch's pieces to that. It was taken out again. Its longer patches cost a simulated move
10 or 20 µs more, and three seeds that overload workers then failed: see [overload-by-chance](overload-by-chance.md).
Each simulated link now has its own dice, but the fix has not been brought back. It no longer applies to the packet path as that is now, and it adds a byte to every flow that moves.

## Tests

- `no_segment_exceeds_its_connections_mss_even_after_a_move` in `crates/ferry/tests/commands/offload.rs`
