+++
status = "mended"
+++

# recovered-switch-leaves: a recovered switch takes a partition for the end of its tier

## Cause
Since [recovered-into-lost-tier](recovered-into-lost-tier.md), a switch that has recovered from its disk joins another tier once no worker has asked it for a lease within a lease's time (`abandon_stopped_tier`).
Workers that are only cut off are just as silent. A switch that has not recovered stays, and its tier serves again when the partition heals.

## Fix
Such a switch names the owners of its slots when it introduces itself to the other tier's leader. It leaves only when that leader answers that every one of them has joined it.
A longer wait would only have needed a longer partition.

A second independent test gave the other tier instances of its own, with the same ids, and the switches left. So an owner counts as having joined only if the member with its id is on its host, and it is not heard as a foreign node.

## Cost
If an instance of the old tier never joins the new one, the switch stays a foreign node until it is restarted, as one that has not recovered does. `ferry status` names it.

## Tests
- `a_recovered_switch_stays_though_it_is_cut_off_from_its_workers_for_three_seconds` in `crates/sim/tests/races/histories.rs`
- `a_switch_of_another_tier_is_not_told_that_its_owner_has_joined_for_a_namesake` in `crates/protocol/tests/rules/coordinator.rs`
