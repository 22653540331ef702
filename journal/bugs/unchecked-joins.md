+++
status = "mended"
+++

# unchecked-joins: three kinds of joined packet were never checked, and could carry another tenant's bytes

Found by an independent test.

## How it showed

One tenant got another's later fragment in 20 of 20 tries: at an address whose VIPs had been left out of the file and were draining, at an IPv6 VIP, and behind a forged first fragment whose UDP length ended inside it.

## Cause

The switch listed the packets to check: IPv4, for the pool or a listed VIP, as far as the UDP length. It also listed the addresses that are shared, and left out those with retired VIPs.

## Fix

Every packet that is joined from outside must have a right checksum that covers all its bytes, in either family and for any address. UDP may lack one only at an address where everything is known to be one tenant's:
its holder in the pool, if it has one, and all its UDP VIPs, of which none is retired. Packets from inside are no longer checked, since their fragments are kept apart by tenant.

## Cost

The table does not say whose a retired VIP was, nor when its last flow ended. So an address that has had a VIP removed [takes no fragments without a checksum](no-checksum.md) while the table remembers that VIP.

## Tests

- `nor_are_a_clients_for_retired_vips_or_in_ipv6` in `crates/protocol/tests/rules/ingress/fragments.rs`
- `a_datagram_that_ends_in_its_first_fragment_takes_no_other_with_it` in `crates/protocol/tests/rules/ingress/fragments.rs`
- `fragments_are_refused_and_counted_only_if_they_have_no_checksum_and_tenants_share_their_address` in `crates/protocol/tests/rules/ingress/fragments.rs`
