+++
status = "mended"
+++

# failover-spills-rings: a failover in a large tier sent thousands of links from their rings to UDP

## How it showed
`harborline-killed` failed with no packet lost. About 2.4 s after an instance was killed, as its successors were named, flows that it had never owned were delayed by up to 67 ms. The run counted 5,706 spills and 190,000 bundles by datagram, where one with no death has about 130 and 6,000.

## Cause
A link that takes packets over from a silent worker's link paces them as a backlog, and a link that paces leaves its ring. Each switch gives each successor at least one packet, the empty one that stands for what was lost.
So thousands of links changed to datagrams within 100 ms, for a few packets each, on a host that was already writing 200 tables.

## Fix
In a tier of 25 switches or more, a link paces what it takes over only if that is more than 32 packets. It sends about as many in any turn.

The next run had 427 spills and 21,000 bundles by datagram, though it also forwarded only a third as many packets, which spares datagrams too. **It still failed, at 72 ms,** so the spills were not the only cause of the delay: see [the runs](../runs/busy-tiers.md).

## Cost
A successor may be given 32 packets from each switch at once, which is about 2 ms of its time with 200 switches.

## Tests
`the_links_to_a_large_tiers_successors_keep_their_rings` in `crates/sim/tests/races/rings.rs`.
