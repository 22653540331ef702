+++
status = "mended"
+++

# second-protocol-unannounced: a backend took a second protocol before the switches steered it

## How it showed
An independent test cut one switch off from the coordinators, and added a UDP VIP with the address and the backend of a TCP VIP. Flows opened at once, and 195 of 200 answers were dropped as `wrong_slot`. No release has this bug.

## Cause
Format 8 steers a port in each protocol by itself, but a backend counted as known if it served that address in any protocol.

## Fix
From format 8 on, the first step treats each protocol by itself. It serves it as before, and lists as draining the backends that are new in that protocol.

## Cost
Such a change now waits for every live switch, as a new backend does.

## Tests
- `a_backend_serves_a_second_protocol_only_once_the_switches_steer_it` in `crates/protocol/tests/rules/first_steps.rs`
