+++
status = "mended"
+++

# neighbours-closed-port: one tenant's closed port refused another tenant's clients

## How it showed

In an independent test two tenants each had a backend 10.0.0.2:5000. One said "port unreachable" twice a second. The other was a one-way UDP service, and 6,945 of its 12,000 clients were refused as `table_full`, with room for 20,000.

## Cause

A worker noted a closed port by the backend's address alone. Reading found the same mistake in five more places:

- the notes of a backend's stream, and of a former backend's clients;
- the reports to the leader of former backends that still stream, and of those that still drain;
- the tables that say which VIPs share a backend.

## Fix

Each of these now names the backend's network. A slot's notes move between builds and the reports go to the leader, so those do so only from format 10. A slot still finds a note that was made in format 9.

A successor's notes of orphans [still name no tenant](neighbours-orphans.md).

## Cost

A new UDP flow to a tenant's backend looks up one more digest.

## Tests

- `one_tenants_closed_port_refuses_no_client_of_the_other` in `crates/flows/tests/slot/neighbours.rs`
- `a_stream_keeps_a_client_from_its_own_tenants_backend_and_not_from_the_others` in `crates/flows/tests/slot/neighbours.rs`
- `a_former_backend_may_call_a_host_that_was_only_the_other_tenants_client` in `crates/flows/tests/slot/neighbours.rs`
- `a_port_is_quiet_five_minutes_after_each_removal_and_its_last_stream` in `crates/protocol/src/coordinator/leader/vips/former_ports.rs`, in which another tenant streams from the same address
