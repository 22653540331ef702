+++
status = "mended"
+++

# hairpin-renumbered: a backend was shown a public port that another tenant's flow had

## How it showed

In an independent test a tenant called two VIPs with one backend through the NAT. Of 2,000 flows, 20 reached the backend from an address and port that another tenant's connection held.

## Cause

A flow that its backend would confuse with another is given another source port. That was any port, even on an address of the pool.

## Fix

On such an address only ports below the pool's are used.

## Cost

There are only 512 of those, shared among the slots. A flow whose slot has none free is refused as `backend_clash`.

## Tests

- `a_client_that_came_through_the_nat_is_shown_no_other_port_of_the_pool` in `crates/flows/tests/slot/balancing.rs`
