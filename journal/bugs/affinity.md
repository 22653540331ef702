+++
status = "mended"
+++

# affinity: backends that took no connections changed which host a client got

## How it showed

An independent test moved a service on three hosts to another port. While the old entries were listed, 121 of 200 clients got different hosts at two VIPs.

## Cause

A backend was hashed by its position among all that its host had listed.

## Fix

Only serving backends have positions.

## Tests

- `backends_that_take_no_connections_do_not_change_a_clients_host` in `crates/flows/tests/slot/balancing.rs`
