# long-packet: one long packet stops its slot for good on a path with a shallow queue

**Mended.**

## How it showed
A peer sent one packet of 64,000 bytes at `mtu = 1500`, towards a worker whose idle link takes a burst of 48 KB. That slot's later packets were all stuck.

## Cause
A packet's pieces leave in one burst, and those of two sendings never add up. A switch never gives up a packet that it has numbered.

## Fix
A switch refuses a packet of over 9,216 bytes, the longest jumbo frame, before it numbers it.

## Cost
Longer packets, which used to pass up to 65,000 bytes, are dropped and counted as `too_long`. No Ethernet carries one, but a peer could send one in IP fragments. A path must still take a burst of about 10 KB.

## Tests
- `no_packet_is_accepted_that_a_shallow_queue_would_always_cut_short` in `crates/protocol/tests/rules/bottleneck.rs`.
- In `make links`: `one_long_packet_does_not_stop_its_slot_on_a_path_with_a_shallow_queue` in `crates/ferry/tests/links.rs`.

That is the first reproduction. Run again, all 9,366 accepted packets arrived.
