+++
status = "limit"
severity = "low"
breaks = ["D105", "N5", "P95"]
harm = "wrong answer"
summary = "Two tenants' fragments on one address are joined if two others are lost and the checksum still fits."
when = "One outside host's datagrams for two tenants on one address have one identification, come within 64 fragments of each other, and each loses a fragment. Their sums must be equal too, unless they have no checksum and the address has changed hands while that host keeps sending to its last holder."
effect = "One tenant's datagram has a part of the other's."
remedy = "Give the tenant an address of its own that is new to the pool."
+++

# equal-sums: a wrong join whose checksum fits passes

Found by reading, and shown on real processes by an independent test. It is what [scattered-fragments](scattered-fragments.md) leaves.

## Why it is a limit

A later fragment has no ports. In one run it belongs to the first fragment that came before it. In another it is of a datagram for another tenant, and the two fragments between them were lost.
If the checksum fits both, as it does for one wrong join in 65,536, the tier sees the same bytes at the same times. So it joins them in the second run, or drops an honest packet in the first.

The same holds for UDP with no checksum on a tenant's own address, if a server still sends to a flow of the address's last holder that ended long ago. The tier cannot know that it does, so it could only refuse the new holder for ever.

## Tests

Expected to fail: `nor_is_one_that_comes_next_to_it` in `crates/protocol/tests/rules/ingress/fragments.rs`.
