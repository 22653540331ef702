+++
status = "mended"
+++
# Lookups at two tenants' DNS VIPs were refused because their backends had one address

Found by an independent test. It came with the notes of lookups, as [two-dns-vips](two-dns-vips.md) did, and 1f2b04bf does not have it.

## How it showed

Two tenants each had a DNS VIP with their own host 10.0.0.2:53. Of 24,000 hairpinned lookups, 811 and 1,788 were refused as `backend_clash`.

## Cause

The note of a lookup named its backend by address and port, and not by network.

## Fix

It names the network too. The note of a stream still does not, since it must stay as 1f2b04bf writes it. There the second flow is given another port, as before.

## Tests

`backends_that_have_one_address_in_two_networks_share_no_note_of_a_lookup` in `crates/flows/tests/slot/queries.rs`
