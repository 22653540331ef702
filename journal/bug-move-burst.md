# move-burst: a move's own burst overflows a short queue between nodes

**Open.**

## How it showed
In 16 of 1,000 [wider seeds](simulator.md#wider-seeds) with links of 200 Mbit/s or 1 Gbit/s and queues of 32 or 150 KB, under 100 Mbit/s of traffic and with no fault on the packets' path.
In six, packets were delayed by over 50 ms. In ten, a store of 128 KiB filled, and its switch dropped packets before it had accepted them.

## Cause
A release forwards all that was held at once, and a switch resends at once what a hold had no room for. The queue drops most of the burst, and the slot waits for resends.

## Fix
None was tried. The source could pace what it forwards, but it knows nothing of the link, and later packets wait behind those. See also [jammed-link](bug-jammed-link.md).

## Cost
None.

## Tests
Expected to fail: `a_move_to_a_link_with_a_short_queue_delays_no_packet_by_over_50_ms` in `crates/sim/tests/races/packets.rs`. It sees about 100 ms, and 38 with a queue of 1 MB.

## Known issue
If the link to an instance queues less than a moving slot carries during its pause, which is up to 30 ms of its traffic, a move can delay that slot's packets by over 50 ms: about 100 ms in the simulator. No accepted packet is lost, but a very small `limits.switch_store` may fill meanwhile. Give the links between nodes queues of a megabyte or more.

## Review
Not reviewed.
