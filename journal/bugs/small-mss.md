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

Two fixes have been built and taken out again. The first, ffd0cd19, made every move dearer. The second, 8bc5b07c, passed its tests, but took every connection with a small MSS off the fast path, and `harborline` then failed.
[The decision](../decisions/in-a-cards-place.md#keeping-to-the-mss) has both, and what to try next.

## Tests

- `no_segment_exceeds_its_connections_mss_even_after_a_move` in `crates/ferry/tests/commands/offload.rs`
