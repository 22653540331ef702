+++
status = "mended"
+++

# dns-socket-remapped: a long-lived DNS or NTP socket gets a new port after a failover

## How it showed

By the simulator, when its streams to port 53 were given DNS payloads: seeds 10300000000000000063 and 10300000000000000184.
On real processes, 500 sockets made four lookups each, their instance was killed, and they asked again 12 s later. All 500 got another port with no error.

## Cause

A successor admitted queries after `timeouts.dns_ntp`. But a flow with an open query lasted 30 s, and one with three exchanges lasted `timeouts.udp`. Its next query is the same packet as a new socket's first.

## Fix

A lookup has [one lifetime](../decisions/one-lifetime-for-lookups.md), which is also its quarantine.

Format 8 had workers report such flows to the coordinators. That missed a flow whose owner died before the report, and every flow whose report was lost.

## Tests

- `no_flow_that_has_carried_a_query_outlasts_a_successors_quarantine`, `a_lookup_takes_no_other_udp_past_that_ones_quarantine` and
  `a_successor_allows_for_the_lookups_of_format_8_until_the_table_says_that_they_have_ended` in `crates/flows/tests/slot/queries.rs`
- `a_socket_that_has_made_many_lookups_is_not_remapped_by_a_failover` in `crates/sim/tests/races/successors.rs`, and the cases `dns-socket` and `dns-socket:with-leader`
- `the_seed_in_which_a_socket_makes_real_lookups_across_a_failover_passes` in `crates/sim/tests/seeds.rs`
