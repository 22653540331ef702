# long-packet: one long packet stops its slot for good on a path with a shallow queue

**Partly mended.**

## How it showed
A peer sent one packet of 64,000 bytes at `mtu = 1500`, towards a worker whose idle link takes a burst of 48 KB. That slot's later packets were all stuck.

## Cause
A packet's pieces leave in one burst, and those of two sendings never add up. A switch never gives up a packet that it has numbered.

## Fix
A switch refuses a packet of over 9,216 bytes, the longest jumbo frame, before it numbers it.

That moves the edge, from a burst of 66 KB to one of 10. To remove it, the pieces of two sendings would have to add up, or be paced. Neither was tried.

## Cost
Longer packets, which used to pass up to 65,000 bytes, are dropped and counted as `too_long`. No Ethernet carries one, but a peer could send one in IP fragments.

## Tests
- `no_packet_is_accepted_that_a_shallow_queue_would_always_cut_short` in `crates/protocol/tests/rules/bottleneck.rs`.
- In `make links`: `one_long_packet_does_not_stop_its_slot_on_a_path_with_a_shallow_queue` in `crates/ferry/tests/links.rs`.
- Expected to fail: `nor_one_that_a_still_shallower_queue_would` in `crates/protocol/tests/rules/bottleneck.rs`.
- Expected to fail: `so_does_one_that_is_longer_than_any_jumbo_frame` in `crates/sim/tests/races/paths.rs`.

The one in `make links` is the first reproduction. Run again, all 9,366 accepted packets arrived.

## Known issue
A switch drops any packet of over 9,216 bytes, and counts it as `too_long`, though packets of up to 65,000 bytes used to pass; keep the MTU of the tunnels into the tier at or below that. And if the path from a switch to an instance takes no jumbo frames and passes less than about 10 KB in one burst, as a tight policer may, one jumbo packet stops its slot's packets from that switch for good. `ferry status` then shows the link as `stalled`. Allow bursts of 16 KB or more between the tier's hosts.

## Review
An independent review stopped a slot with a packet of 9,000 bytes and a queue of 6 KB, in the model. `a_packet_of_any_size_crosses_a_fabric_that_is_only_as_wide_as_configured` follows the limit, and so now ends at 9,216 bytes. The marked race beside it keeps its old sizes.
