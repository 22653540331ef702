# port-scan: one tenant with 5,000 packets a second took every public port

**Partly mended.**

## How it showed

One address that opened a flow to one server after another held the whole default pool after 229 s. From then on 0 of 200 connections of another tenant passed.

## Cause

A port went to whoever asked.

## Fix

The last quarter of a slot's ports is kept from a host that has an eighth of them. So is the last quarter of a worker's room, where that is the scarcer. Retired addresses do not count. A slot counts each host's ports exactly, from when it is first three quarters full.
Counting in 128 hashed groups was tried first, and refused up to 4 of 200 honest connections, whose hosts shared the scanner's group. [forged-source](bug-forged-source.md) keeps a scanner from passing for other hosts.

The tier knows hosts and not tenants, so a tenant with many addresses of its own is not held back. That takes a quota for each tenant, which does not exist.

## Cost

One host alone can have three quarters of the pool, and so can a gateway that hides many behind one address. The price of taking every port was 267 SYNs a second for each public address, from one host. It is now the same rate from
three hosts, by arithmetic.

## Tests

- `one_tenant_that_scans_leaves_ports_for_the_others` in `crates/protocol/tests/rules/floods.rs`
- `it_leaves_room_too_if_the_pool_is_larger_than_the_table` in `crates/protocol/tests/rules/floods.rs`
- `the_last_quarter_of_the_ports_is_kept_from_a_scanner_and_from_no_other_host` in `crates/flows/tests/slot/shares.rs`
- `a_host_that_has_given_its_ports_back_may_have_the_last_ones` in `crates/flows/tests/slot/shares.rs`
- `a_tenant_that_scans_from_sixteen_addresses_leaves_ports_for_the_others` in `crates/flows/tests/slot/shares.rs`, expected to fail
- `a_gateway_that_is_the_only_host_may_use_the_last_quarter_of_the_ports` in `crates/flows/tests/slot/shares.rs`, expected to fail

Eight old tests filled a slot from a few hosts, which is just what the rule forbids. They now fill it from a thousand, and assert what they did. The same scan again, for 330 s at the defaults: it stopped at 75% of the pool, and 200 of 200 passed at all 28 readings.

## Known issue

A tenant that scans from several addresses of its own can still take every public port, and other tenants' new connections are then refused. `ferry who` names its hosts; block them upstream, or add public addresses. And the rule that stops a lone scanner also refuses an honest proxy or gateway that has an eighth of the ports or of an instance's flows, once three quarters are in use, which is before the alerts of filling fire. So a tier whose tenants are all behind one address refuses new connections with a quarter of its pool free, though they should be refused only when capacity is short; size the pool a third larger for such a gateway.

## Review

By reading, a tier whose tenants are five hosts or fewer is now refused from 75% of its pool and not 88%, with no alert before it. The runbook did not say so, and now does. The eight edited tests assert what they did.
A second review gave that its test: a lone gateway is refused after 48,001 of 64,000 ports, which breaks B16 of [the promises](../docs/promises.md).
