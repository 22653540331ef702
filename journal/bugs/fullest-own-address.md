+++
status = "open"
severity = "low"
breaks = ["D89", "D91"]
harm = "wrong answer"
summary = "For a tenant with its own addresses, the fullest slot's metric is only the mean of the slots."
when = "A tenant has few addresses of its own, and the tier has many slots."
effect = "Its new flows can be refused before `FerryPoolFilling` fires."
remedy = "Give the tenant another address once it uses half of its ports."
+++

# fullest-own-address: the fullest slot's figure is too low for a tenant with addresses of its own

## How it showed
In an independent test a tenant with one address of two retired had taken every usable port, and `ferry_tier_fullest_slot_ratio` was 0.50. With one address and 2,048 slots, flows were refused at 0.62.

## Cause
The figure counted retired addresses as room. And for such a tenant it is the mean of the slots, as [green-page](green-page.md) says.

## Fix
It is mended in part: retired addresses no longer count. For the rest, workers would have to count each tenant's ports in each slot, and report the most. That was not tried.

## Cost
Flows that are still on a retired address count against the others, so the figure is too high until they end.

## Tests
- `a_retired_address_gives_it_no_room` in `crates/node/src/tier_metrics.rs`
- `its_fullest_slot_counts_and_not_the_mean` in `crates/node/src/tier_metrics.rs`, expected to fail
