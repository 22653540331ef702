+++
status = "mended"
+++

# merged-vip-gap: merging two VIPs closed one of them while the change waited

## How it showed
An independent test merged a TCP VIP and a UDP VIP into one with a new backend, just after a switch had died. All 780 new UDP flows were refused, for over 30 s. 1f2b04bf has this bug too.

## Cause
The first step of the change kept only the first of the VIPs that the new one replaces.

## Fix
From format 8 on, the first step treats each protocol by itself. It serves it as before, and lists as draining the backends that are new in that protocol.

## Cost
None.

## Tests
- `two_vips_that_are_merged_both_serve_until_the_switches_know_the_new_backend` in `crates/protocol/tests/rules/first_steps.rs`
