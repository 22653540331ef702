+++
status = "mended"
+++

# own-address-dead-switch: after a switch died, a tenant with its own address could open no TCP

## How it showed

In an independent test such a tenant made 3,000 lookups a second. From 21 s after a switch's death nearly all its new connections were refused.

## Cause

While a silent switch keeps idle flows from ending, the last quarter of a slot's ports is kept for TCP. That was applied only to the shared addresses.

## Fix

It also applies to a tenant's own addresses, by a count of their ports that are in use.

## Cost

Such a tenant's new UDP is refused a quarter sooner during that wait, as on a shared address.

## Tests

- `udp_that_cannot_end_leaves_tcp_the_last_quarter_of_a_tenants_own_ports` in `crates/flows/tests/slot/folded_room.rs`
