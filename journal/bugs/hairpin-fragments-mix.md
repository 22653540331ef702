+++
status = "open"
severity = "low"
breaks = ["D105"]
harm = "wrong answer"
summary = "Very rarely, a switch joins two tenants' hairpinned fragments into one datagram."
when = "Two tenants on one public address hairpin fragmented datagrams with the same identification, one fragment is lost, and the wrong one has the same checksum."
effect = "One wrong join in 65,536 is delivered, with some of the other tenant's bytes."
remedy = "Give such tenants public addresses of their own."
+++

# hairpin-fragments-mix: a switch can join two tenants' hairpinned fragments

## How it showed

An independent test had two tenants on one public address each call their own forward, with 1,000 datagrams of 2,000 bytes a second and no UDP checksum. The router lost 1%. In 15 s, 6 or 7 delivered datagrams held the other tenant's bytes.

## Cause

The NAT keeps a host's identification. Two tenants' fragments therefore come back with the same addresses, and sometimes with the same identification. Once one fragment was lost, the switch joined the rest to the other tenant's.

## Fix

It is only partly mended. A switch checks the TCP or UDP checksum of each reassembled packet that the tier sent to itself, and drops it as `bad_checksum` if that is wrong. A worker adds a checksum to a hairpinned UDP datagram that has none and may be fragmented.

A 16-bit checksum misses one wrong join in 65,536, as it does in any host. At the test's rate, of a wrong join every two seconds, that is one in about two days.

Unique identifications were rejected. All workers share the 16 bits of one pair of addresses and do not talk to each other, so each of a few hundred workers would reuse its few within a second.

The cost is one comparison for each UDP packet, and a pass over the payload of those hairpinned ones.

## Tests

- `two_tenants_hairpinned_fragments_are_not_joined` in `crates/protocol/tests/rules/hand_overs.rs`
- `nor_are_they_if_their_bytes_have_the_same_sum` in `crates/protocol/tests/rules/hand_overs.rs`, expected to fail
