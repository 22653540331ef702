+++
status = "mended"
mechanism = "Commands, the API and upkeep"
+++
# misleading-diagnoses: some messages point at the wrong cause

## How it showed
Independent tests at 2c715550 saw each of these once.

- An instance's own firewall dropped UDP port 7200. Its unit said `ready`, and the status pointed at every next hop's firewall.
- One death of an instance with two workers was listed as two failovers.
- `--log-cert` refused an X.509 certificate of version 1, which `openssl x509 -req` had made and etcd 3.4 accepts. The error blamed `--log-key`.
- ad4df48b and 2c715550 both print `ferry 0.2.0`.

## Causes and fixes
- The switches heard the instance, so only its next hops' silence showed, and their answers come through the switches. An instance that hears no switch is now said to be cut off from those, and no next hop is blamed for it.
- Records counted as one failover only if they were logged together, but the leases of an instance's workers run out at different times. Those within one lease of each other now count as one.
- The certificate was first parsed as the key was compared with it. It is now parsed by itself, and the error asks for version 3.
- Those two releases will always print the same version. `ferry upgrade` tells them apart by their formats.

## Tests
- `an_instance_whose_own_firewall_drops_its_port_is_told_so_and_no_next_hop_is_blamed` in `crates/sim/tests/races/readiness.rs`
- `the_workers_of_an_instance_that_dies_make_one_failover_and_its_next_death_another` in `crates/protocol/src/coordinator/state/history.rs`
- `a_certificate_of_version_1_is_blamed_and_not_its_key` in `crates/node/src/log/access.rs`
