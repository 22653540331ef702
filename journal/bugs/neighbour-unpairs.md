+++
status = "mended"
+++

# neighbour-unpairs: hosts changed their public address when other addresses came or went

## How it showed

In an independent test four tenants were added with addresses of their own, and 37% of another tenant's hosts changed address. When a tenant gave up the first of its four addresses, 88% of the hosts on the others did.

## Cause

The hash was over positions in the pool or in the tenant's list, and a host that drew an unusable one drew afresh.

## Fix

Rendezvous hashing over the usable positions. The scores are drawn so that the best of the whole pool is the one that jump consistent hashing gave before. So in a pool that is all shared no host changes address at the upgrade, and a new flow costs no more.

## Cost

Any other host may change address once, at the upgrade, and each of its new flows takes a hash for each address that it may use.

## Tests

- `a_host_keeps_its_address_whatever_becomes_of_other_addresses` in `crates/flows/tests/slot/tenants.rs`
- `hosts_spread_evenly_over_any_positions` in `crates/flows/src/pairing.rs`
