+++
status = "mended"
+++

# reused-port: a busy connection was reset if it reused a port about 274 s after the last

## How it showed

A connection that ends with data and then a reset leaves its record for four minutes. Of 150 stock Linux connections that reused such a port, all 53 that did so 273.8 to 274.9 s after its
last SYN were reset while busy. The kernel's NAT broke none.

## Cause

A new handshake whose numbers were up to 16 MB behind the old ones was taken for a late copy, and so renewed nothing. Linux takes both first numbers from a clock that wraps in 274.9 s.

## Fix

The record keeps the number of the client's SYN, which tells a copy from a new one exactly. The guess by distance is gone.

## Cost

Four bytes of each record, three of which were spare.

## Tests

- `a_connection_whose_numbers_are_a_little_behind_the_last_one_on_its_port_is_followed` in `crates/flows/tests/slot/restarts.rs`
- `nor_is_such_a_connection_stalled` in `crates/flows/tests/slot/restarts.rs`

The same run again: 0 of 150 broke.

## Review

Only read, and nothing was found. Its tests pass unchanged with the fix of [forged-handshake](forged-handshake.md).
