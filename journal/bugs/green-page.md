+++
status = "mended"
+++

# green-page: the page and the status are green while the tier is in trouble

## How it showed
An independent test killed two coordinators of three and a log member, and both said that all was well. The page also left out the warning on expiring certificates, showed a VIP with no healthy backend only as an amber list of addresses, and was green for 4 s after any operation. It showed a nearly empty pool while a tenant had used up its own address. It called packets over a quota strays, hid its form after a very long token, and grew too wide for a phone with a long tenant's name.

## Cause
The state machine knows nothing of the other coordinators, the log's members or the keys. The keys' problems were added to the status alone.

## Fix
Each coordinator asks the others, and each member of the log, every two seconds. Those problems and the keys' are added in one place, to every answer that has the list. A VIP that is down is critical, and is named. The fullest slot now allows for a tenant that fills addresses of its own; the figure is the mean of its slots, and the page knows only the ten busiest tenants. The rest are small changes to the page, of which only the long token has a test.

## Cost
One thread in each coordinator, and a TLS handshake every two seconds with each of the others and each member of the log.

## Tests
- `the_page_and_the_status_show_expiring_keys_a_vip_that_is_down_and_lost_coordinators_and_log_members` in `crates/ferry/tests/commands/watching/page.rs`
- `a_tenant_that_has_used_up_its_own_address_fills_its_slots` in `crates/node/src/tier_metrics.rs`
