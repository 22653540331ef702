+++
status = "mended"
+++

# hairpin-fragments-mix: a switch can join two tenants' hairpinned fragments

## How it showed

An independent test had two tenants on one public address each call their own forward, with 1,000 datagrams of 2,000 bytes a second and no UDP checksum. The router lost 1%. In 15 s, 6 or 7 delivered datagrams held the other tenant's bytes.

## Cause

The NAT keeps a host's identification. Two tenants' fragments therefore come back with the same addresses, and sometimes with the same identification. Once one fragment was lost, the switch joined the rest to the other tenant's.

## Fix

A switch checks the TCP or UDP checksum of each reassembled packet that the tier sent to itself, and drops it as `bad_checksum` if that is wrong. A worker adds a checksum to a hairpinned UDP datagram that has none and may be fragmented.

A 16-bit checksum misses one wrong join in 65,536, as it does in any host. At the test's rate, of a wrong join every two seconds, that is one in about two days, and it is every one if the tenants' bytes have equal sums.
So a worker also replaces the identification of a hairpinned packet of over 576 bytes that may be fragmented, by 16 bits of a keyed hash of its payload. Once format 8 is active, the switch checks that too.
A wrong join must now pass both checks: one in 2^32, which is what Ethernet's own check allows, or one in about 270 years at that rate. If the sums are always equal, it is one in 65,536.

Unique identifications were rejected. All workers share the 16 bits of one pair of addresses and do not talk to each other, so each of a few hundred workers would reuse its few within a second.

The cost is one comparison for each packet, and a pass over the payload of those hairpinned ones. It was not timed. A router that rewrites the identifications of hairpinned fragments would have them dropped.

What remains is open as [unmended-in-format-7](unmended-in-format-7.md).

## Tests

- `two_tenants_hairpinned_fragments_are_not_joined` in `crates/protocol/tests/rules/hand_overs.rs`
- `nor_are_they_if_their_bytes_have_the_same_sum` in `crates/protocol/tests/rules/hand_overs.rs`
