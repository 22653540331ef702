# reordered-link: in a large tier, a network that reorders chokes a busy link

**Open.** By reading, it came with the fix of [jammed-link](bug-jammed-link.md).

## How it showed
In 1 of 1,000 [wider seeds](simulator.md#wider-seeds) with many switches, a small store filled with no fault on the packets' path. In a race, one switch carried 100 Mbit/s for half a second, on a path whose datagrams take 125 to 500 µs and overtake each other.
Packets waited up to 1.0 s in a tier of 40 switches, and 1.6 s in one of 200. With 3 switches, or with nothing overtaken, they waited under 2 ms.

## Cause
By reading: a worker reports every gap in the marks at once, though the datagram may only be late. The switch takes that for loss and halves its window, down to its part of 48 KiB, which in a large tier is one datagram for each round trip.

## Fix
None was tried. The worker could take a report back when the datagram comes, or wait a moment before it makes one.

## Cost
None.

## Tests
Expected to fail: `a_link_whose_datagrams_overtake_each_other_carries_its_traffic` in `crates/sim/tests/races/packets.rs`.

## Known issue
If the network between a switch and an instance often reorders datagrams, as one that spreads single packets over several paths does, a busy link in a tier of dozens of switches carries far less than it could. Its packets then wait for seconds, and are dropped once the switch's store is full. Have that network choose paths by flow.

## Review
Not reviewed.
