+++
status = "mended"
+++

# forgotten-backend: an old backend's answers left by the NAT after the log was lost

## How it showed

`simulate replay 10240000001000000030` lost the log twice and founded a new tier. A backend of the old tier's VIP then sent UDP, which came out from a public port.

## Cause

A tenant's packet is an answer only if its source port is listed. A tier that has never heard of the backend sees a tenant that opens a flow.

## Fix

A tier takes such ports over from any node or switch's disk that has survived. If none has, only the operator knows of them. So the tier serves nothing until the operator has
[confirmed its configuration](../decisions/restore-confirmation.md), and `ferry confirm --former-backend` names them.

No system could do without that word. Take two runs, in one of which the lost tier had the backend. The new tier starts from the same bytes and gets the same packet in both, and in the other run it must translate it.

## Tests

- `a_new_tier_serves_nothing_until_its_operator_has_named_the_former_backends` in `crates/sim/tests/races/confirmations.rs`
- `an_answer_of_a_backend_that_a_lost_log_knew_does_not_leave_by_the_nat` in `crates/flows/tests/slot/reaching.rs`
- `a_new_tier_takes_the_old_backends_ports_from_the_switches_disks` in `crates/sim/tests/races/histories.rs`
- `the_ports_of_a_lost_tenants_backends_are_taken_over_when_that_tenant_is_added_again` in `crates/protocol/tests/rules/restores/deliveries.rs`
- `no_packet_crosses_between_tenants_that_have_the_same_addresses` in `crates/sim/tests/seeds.rs`, whose seed 10300000000000000056 fails unless a new tier takes the ports over
- `a_vip_that_was_added_since_the_backup_counts_as_removed_with_its_backends` in `crates/protocol/tests/rules/restores/comparisons.rs`
- `a_restore_remembers_the_ports_of_retired_backends` in `crates/protocol/tests/rules/restores.rs`
