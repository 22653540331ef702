+++
status = "mended"
+++

# ipv6-error-crosses: one tenant's ICMPv6 errors ended another's flows

## How it showed

An independent test had two tenants share a VNI. A host of one sent 50 ICMPv6 unreachables, from its own address, about the other's draining backend. None was dropped, and all 50 UDP flows ended and went to another backend. In IPv4 all were dropped.

## Cause

A switch checked the sender of an error only in IPv4.

## Fix

It makes the same check in IPv6. That costs one more route lookup for each ICMPv6 error from a tenant.

## Tests

- `in_a_shared_vni_no_tenant_sends_an_ipv6_error_about_anothers_flow` in `crates/protocol/tests/rules/hand_overs.rs`
