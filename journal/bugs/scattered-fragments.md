+++
status = "mended"
+++

# scattered-fragments: a leftover fragment could be joined to another tenant's datagram a second later

Found by reading what [server-fragments-mix](server-fragments-mix.md) had left.

## How it showed

The last fragment of a server's datagram for one tenant waited for its lost first. After 80 other fragments came the first of a datagram for another tenant, with the same identification and an equal sum. The switch joined them.

## Cause

Linux's limit of 64 fragments in between applied only to UDP with no checksum. All else relied on the checksum for a whole second, and that misses one wrong join in 65,536.

The fragments in between were also counted by an unkeyed hash of the two addresses alone. So one tenant could run up the count of another with the same private address.

## Fix

The limit applies to every IPv4 packet from outside, unless it is hairpinned and the tier's own hash of its payload fits. The count is exact, and is kept for each peer, VNI, tenant and pair of hosts while one of their packets waits.

## Cost

Honest fragments that are that far apart are dropped, as Linux would drop them.

## What is left

A wrong join within 64 fragments whose checksum fits, and one with no checksum from a server that keeps sending to a flow of an address's last holder. [No NAT can tell](server-fragments-mix.md#what-is-left) either from an honest packet.
At the 4,000 fragments a second of the first test, a leftover is a danger for a sixtieth of the time that it was.

## Tests

- `a_leftover_is_not_joined_to_another_tenants_datagram_though_the_checksum_fits` in `crates/protocol/tests/rules/ingress/fragments.rs`
- `one_tenants_fragments_do_not_count_as_coming_between_those_of_another_with_its_address` in `crates/protocol/tests/rules/ingress/fragments.rs`
