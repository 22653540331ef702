+++
status = "mended"
+++

# vip-inherits-bill: a new VIP had a removed one's totals

## How it showed
An independent test removed a VIP, and added one at its address for another tenant. That showed 1,028,000 bytes before its first packet. A removed VIP's row also stayed on the page.

## Cause
Accounts went by address, and were deleted only when many had piled up.

## Fix
An account ends when the log applies its VIP's removal, or gives the VIP to another tenant. A node drops its own counts for it when it learns of that. Each report names its table's version, so the leader leaves out what a node counted before it knew, and the samples of discards too.

## Cost
A removed VIP's totals go with it, as a tenant's do. In format 9 they are only hidden, and return with a new VIP at that address.

## Tests
- `a_vip_at_a_removed_ones_address_begins_with_nothing` in `crates/sim/tests/races/accounts.rs`
