+++
status = "open"
severity = "low"
breaks = ["D1"]
harm = "wrong answer"
summary = "After the log is lost, a former backend's UDP reaches its old clients from a port of the pool."
when = "The log is lost, and the new configuration lacks a tenant's backend that still sends UDP to its old clients. No node and no switch's disk survived, or the backup is of format 7."
effect = "Those packets reach their client from a port of the NAT pool, instead of being refused."
remedy = "Restore a recent backup, or found the new tier with the old VIPs."
+++

# forgotten-backend: an old backend's answers leave by the NAT after the log is lost

## Why this is still a bug

If the log and every node are lost, nothing can be done: the backend's packet is the same as one with which that host calls out. But the log can be lost while nodes survive, and their tables list the backend's port.
A restore now [takes those ports over](../decisions/restore-comparison.md), as if their backends had been removed. A tier that is founded anew takes up to 4,096 of them from the old nodes' introductions,
by their tenants' names, if it hears one before it deals out its slots. Such a host then cannot call out by UDP from that port for two minutes.
Both also take them from the table on a restarted switch's disk. If a port's tenant is missing, the log keeps the port under its name until that tenant is added.

That leaves the loss of every node and disk. Take two runs, in one of which the lost tier had the backend. The new tier starts from the same bytes and gets the same packet in both, and in the other run it must translate it.
It also leaves a restore in format 7, whose builds have no way to be told of such a port.
The new tier does refuse such packets for `timeouts.udp`, as any successor does, so the backend is told first.

## How it showed

`simulate replay 10240000001000000030` lost the log twice and founded a new tier. A backend of the old tier's VIP then sent UDP, which came out from a public port.

## Cause

A tenant's packet is an answer only if its source port is listed. A tier that has never heard of the backend sees a tenant that opens a flow. A restore also dropped the
ports of retired backends, which is mended.

## Tests

- `a_new_tier_takes_the_old_backends_ports_from_the_switches_disks` in `crates/sim/tests/races/histories.rs`
- `the_ports_of_a_lost_tenants_backends_are_taken_over_when_that_tenant_is_added_again` in `crates/protocol/tests/rules/restores/deliveries.rs`
- `no_packet_crosses_between_tenants_that_have_the_same_addresses` in `crates/sim/tests/seeds.rs`, whose seed 10300000000000000056 fails unless a new tier takes the ports over
- `a_vip_that_was_added_since_the_backup_counts_as_removed_with_its_backends` in `crates/protocol/tests/rules/restores/comparisons.rs`
- `a_restore_remembers_the_ports_of_retired_backends` in `crates/protocol/tests/rules/restores.rs`
- `an_answer_of_a_backend_that_a_lost_log_knew_does_not_leave_by_the_nat` in `crates/flows/tests/slot/reaching.rs`, expected to fail
