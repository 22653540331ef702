+++
status = "mended"
+++

# narrowed-vip-ends-udp: splitting a VIP ended the UDP flows of a new backend for TCP

## How it showed
In an independent test one file split a VIP of both protocols in two, and gave the one for TCP a new backend. All 20 of that host's translated UDP flows from the same port ended, with no warning.

## Cause
The first step of the change listed the new backend under the old VIP, and so in both protocols.

## Fix
From format 8 on, the first step treats each protocol by itself. It serves it as before, and lists as draining the backends that are new in that protocol.

## Cost
None.

## Tests
- `a_new_backend_for_tcp_keeps_its_udp_flows_when_its_vip_is_split` in `crates/protocol/tests/rules/first_steps.rs`
