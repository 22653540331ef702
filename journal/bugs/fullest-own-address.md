+++
status = "mended"
+++

# fullest-own-address: the fullest slot's figure is too low for a tenant with addresses of its own

## How it showed
In an independent test a tenant with one address of two retired had taken every usable port, and `ferry_tier_fullest_slot_ratio` was 0.50. With one address and 2,048 slots, flows were refused at 0.62.

## Cause
The figure counted retired addresses as room. And for such a tenant it is the mean of the slots, as [green-page](green-page.md) says.

## Fix
Workers count each tenant's ports on its own usable addresses in each slot, and report the fullest. While format 8 is active they cannot, so a tier in which some tenant has its own address leaves the metric out.

## Tests
- `its_fullest_slot_counts_and_not_the_mean` in `crates/flows/tests/slot/tenants.rs`
- `a_retired_address_gives_it_no_room` in `crates/flows/tests/slot/tenants.rs`
