+++
status = "mended"
+++

# rebuilt-frame: a removed tenant passed for its neighbour once the switch had rebuilt its frame

## How it showed

A tenant's /24 was removed from inside a neighbour's /16. Of 50 frames with finished checksums none passed. With the checksum left to a card, or with ECT(1) or CE in the outer header, all 50 left from the neighbour's own address.

## Cause

The driver wrote a new frame around each packet that it finished or marked, with the tier's own source MAC. [The check for removed routes](removed-tenant-joins-neighbour.md) goes by that address, and its tests began after the driver.

The same rewriting hid more. A marked bundle became frames, which escaped the bundles' rule and lost the top byte of each VNI. A marked neighbour solicitation lost the address that its answer goes to. A bundle with a broken end lost its marks.

## Fix

The driver changes only the packet. A frame keeps its header, and a bundle stays a bundle. A reassembled packet is also handled under the header of its last fragment.

## Tests

- `a_removed_tenant_is_refused_though_its_frames_are_finished_or_marked` in `crates/ferry/tests/commands/offload.rs`
- `a_rewritten_frame_keeps_its_senders_header` in `crates/node/src/driver/edge/decapsulate.rs`
- `a_marked_bundle_stays_a_bundle_with_its_whole_vnis_and_its_broken_end` in `crates/node/src/driver/edge/decapsulate.rs`
