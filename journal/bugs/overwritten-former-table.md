+++
status = "mended"
+++

# overwritten-former-table: a switch that restarted twice forgot the lost tier's backends

## How it showed
In 13 of 1,600 seeds with a folded tenant, a backend's answer left by the NAT after a lost log. Nine of them still replayed, such as 10240750500000003216 at b35c820a. In each, the tier that dealt out the slots had not heard of the backend.

## Cause
There were three.

1. **The product.** A switch that joins a new history puts its old table aside, and offers it to the leader. But if it restarted before the log had those ports, it loaded only the new history's table. And if the log was lost again, that table displaced the old one.
2. **The simulator's disks** had no file for the table that is put aside. So its switches forgot more than real ones do.
3. **The simulated operator** never named a former backend, though in several seeds switches' disks had been replaced. Where no copy is left, [only the operator can know](forgotten-backend.md).

## Fix
A table that never had an owner does not displace one that did, and a switch that starts with such a table offers both. A table of another history is always put aside before the new one is written.

The simulated disks have the second file. The operator names each lost backend unless every running switch has it on its disk, so the tier must still find those by itself.
The 900 seeds from 10240750500000003000 had ten failures, and now have none. Other changes had redrawn some of them, and the three fixes were not tried one by one on seeds.

## Tests
- `so_does_a_third_tier_if_the_second_never_served` in `crates/sim/tests/races/histories.rs`
- `a_table_that_never_served_does_not_displace_one_that_did` in `crates/node/src/switch_state.rs`
