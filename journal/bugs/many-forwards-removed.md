+++
status = "mended"
+++

# many-forwards-removed: once 2,049 forwards had been removed, every failover barred UDP at every VIP

## How it showed

In an independent test 2,100 forwards were removed, and later an instance died. Half of an unrelated VIP's new clients were still refused at their sixth try.

## Cause

When the table's list of former backends could not be shortened, one flag took its place, and said that any backend may have served any VIP. Nothing cleared it.

## Fix

From format 10 the flag is never set. The entries of removed tenants go first. If that is not enough, the backends go into a Bloom filter, without their VIPs. A successor then doubts only those backends, and the few that the filter takes for them: one in 2,500 after 10,000 removals, and one in 40 after 32,768.

To forget a backend once it has been quiet was weighed too. The leader knows that only of listed ports, and not of ordinary backends.

The filter is never emptied, and [a flag that is already set stays](former-backends-overflowed.md).

## Cost

The filter adds up to 37 KB to the table, once it is in use.

## Tests

- `thousands_of_removed_forwards_put_only_their_own_backends_in_doubt` in `crates/wire/src/vip/former_backends/tests.rs`
- `a_removed_tenants_entries_make_room_first` in `crates/wire/src/vip/former_backends/tests.rs`
