+++
status = "open"
severity = "low"
breaks = ["D34"]
harm = "lost packets"
summary = "A packet of over 65,000 bytes is dropped."
when = "A packet is longer than 65,000 bytes once it is reassembled, as a UDP datagram of over 64,972 bytes is."
effect = "The switch drops it as `too_long`, where Linux passes it."
remedy = "Send shorter datagrams."
+++

# largest-datagram: the longest packets that IP allows are dropped

## How it showed
An independent test sent UDP datagrams of 65,000 and 65,507 bytes between Linux hosts. All were dropped. Those of 64,900 bytes passed.

## Cause
A packet travels to its worker in a run, behind the run's header and its own. The length of a run has 16 bits, and so has that of a payload which goes in pieces. `MAX_PACKET_BYTES` keeps both within that.

## Fix
None yet. To raise the constant would leave the last bytes out all the same, and an older worker could not forward such a packet. Both lengths are in fixed layouts, so a fix needs a new kind of datagram, and the same in the rings.

## Tests
- `the_longest_packet_that_ipv4_allows_gets_through` in `crates/protocol/tests/rules/bottleneck.rs`, expected to fail
