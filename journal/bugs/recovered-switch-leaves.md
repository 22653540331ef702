+++
status = "open"
severity = "low"
breaks = []
harm = "outage"
summary = "Recovered switches that are cut off from their workers leave for a tier that was founded by mistake."
when = "The log is lost, most switches restart, a new tier is founded by mistake beside the old, and those switches then hear no worker for two seconds."
effect = "They leave the old tier, which stops serving."
remedy = "Restore a backup, or stop every old node before `ferry init`."
+++

# recovered-switch-leaves: a recovered switch takes a partition for the end of its tier

## Cause
Since [recovered-into-lost-tier](recovered-into-lost-tier.md), a switch that has recovered from its disk joins another tier once no worker has asked it for a lease within a lease's time (`abandon_stopped_tier`).
Workers that are only cut off are just as silent. A switch that has not recovered stays, and its tier serves again when the partition heals.

## Fix
None has been tried. A longer wait would only need a longer partition. The switch should leave on proof: the new leader could tell it the addresses at which workers have joined, since a new process at an old worker's address shows that the old one has ended.

## Tests
Expected to fail: `a_recovered_switch_stays_though_it_is_cut_off_from_its_workers_for_three_seconds` in `crates/sim/tests/races/histories.rs`.
