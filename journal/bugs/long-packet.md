+++
status = "mended"
+++

# long-packet: one long packet stops its slot for good on a path with a shallow queue

## How it showed
A peer sent one packet of 64,000 bytes at `mtu = 1500`, towards a worker whose idle link takes a burst of 48 KB. That slot's later packets were all stuck.

## Cause
A packet's pieces left in one burst, and those of two sendings never added up. A switch never gives up a packet that it has numbered.

## Fix
Each piece of a bundle has a mark of its own. So pieces keep to the window, only those that are lost go again, and the worker adds them to those that it has (`switch/link/pieces.rs`).

The first fix refused packets of over 9,216 bytes, and only moved the edge. It is undone: packets of up to 65,000 bytes pass again.

A packet that one worker forwards to another still leaves in one burst. If that is cut short, the switch sends it to the new owner itself, once it has the flip or a redirect (reasoned).

## Cost
Two new kinds of datagram: a piece, and word that one which seemed lost was only late. Each piece is 22 bytes longer, and a bundle that is split takes two more allocations at its switch. At `mtu = 1500` that is each packet of over 1,380 bytes or so. Speed was not measured.

## Tests
- `the_longest_packet_gets_through_a_queue_that_takes_one_piece`, `no_packet_is_accepted_that_a_shallow_queue_would_always_cut_short` and `nor_one_that_a_still_shallower_queue_would` in `crates/protocol/tests/rules/bottleneck.rs`.
- `so_does_one_that_is_longer_than_any_jumbo_frame` in `crates/sim/tests/races/paths.rs`.
- In `make links`: `one_long_packet_does_not_stop_its_slot_on_a_path_with_a_shallow_queue` in `crates/ferry/tests/links.rs`, which is the first reproduction.
  Run again, all 9,461 accepted packets arrived. The case `sizes:long` of `tools/promises` holds.

## Review
An independent review stopped a slot under the first fix, with a packet of 9,000 bytes and a queue of 6 KB. Another read the new fix and ran its races, and found nothing: a worker that has given up its pieces is sent them all again, and still keeps 8 MiB at most.
