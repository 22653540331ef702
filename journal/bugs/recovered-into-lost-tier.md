+++
status = "mended"
+++

# recovered-into-lost-tier: a switch that was restarted before the last old instance blocks the new tier

## How it showed
After a lost log, the runbook of 8a53ebb8 restarts an instance and a switch on each host in turn. Followed on this build, it left a new tier that dealt out no slot until the first switches were restarted again.

## Cause
Switches have [recovered from their disks](../decisions/switch-recovery.md) only since that release. One that found old workers took up its old life, and stayed a foreign node after they had gone.

## Fix
A switch ends its life and joins afresh if it has recovered, no leader of its own history has sent it a change since, no worker has asked it for a lease within a lease's time, and the leader of another tier [says that its owners have joined that](recovered-switch-leaves.md).
That is what a restart at this moment would do, so it adds no new state. While it hears an old worker it stays, since the founding may have been the mistake.

## Tests
- `a_new_tier_starts_though_the_old_ones_hosts_were_restarted_one_by_one` in `crates/sim/tests/races/histories.rs`
- `a_switch_that_has_recovered_stays_for_the_old_workers_that_it_hears` in `crates/sim/tests/races/histories.rs`
