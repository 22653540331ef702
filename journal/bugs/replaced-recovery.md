+++
status = "open"
severity = "low"
breaks = ["B8"]
harm = "lost packets"
summary = "A switch that crashes twice while most witnesses' disks stall, and returns with an old disk and no leader, loses packets."
when = "A switch restarts while most witnesses' disks stall. It then starts again from an old copy of its directory, out of the coordinators' reach."
effect = "Once the disks work, it loses its packets until it finds that it is unready."
remedy = "Empty a switch's state directory when you restore its host."
+++

# replaced-recovery: a switch recovers a life that the log has already replaced

## Cause
The first process to restart asks to join, and the log replaces the switch's life. No node is told until the witnesses have stored that. The second process hears nothing from the leader, so it recovers the old life from
its disk. The workers still list that life, and the switch becomes ready. Once the join is stored the switch learns that its life is over, and discards the packets that no worker has acknowledged.

## Fix
A switch erases the table on its disk before it asks the log to replace its member, so no later process can recover that member. That needs no leader at the second start.
An old copy of the disk would still have the table. So would a switch that was forgotten while it was down. So the leader also tells each applicant whose table must wait which incarnation the log lists.

To hand the packets to the next incarnation was considered and not built, since a worker may have processed some of them.

## Cost
A switch that restarts waits for one more write to its own disk before it joins. After a second crash it carries nothing until the witnesses are back, as was already so after the first.

## What is left
An old copy of the disk with no leader in reach gets past both rules. [Catching up with the workers](rewound-hosts.md) does not help, since no worker knows of the join either.
It was tried to have witnesses report every stall, so that the leader logs no replacement meanwhile. That left only the first 2 s of a stall. It was undone because seed 2000000526 then took another course, and refused UDP after a quarantine
while a switch with a stalled disk was listed and silent. That failure is not traced.

Seed 23000003094405482 lost an accepted packet at 2c715550, with real lookups. A switch recovered from an old disk, and the join of its earlier process then fenced it. It looks like this bug, with a stalled log as the trigger.

## Tests
- `a_switch_that_crashes_twice_while_most_disks_stall_loses_no_packet_when_they_go_on` in `crates/sim/tests/races/recoveries.rs`
- `nor_if_the_second_process_hears_no_leader_at_first` in `crates/sim/tests/races/recoveries.rs`
- `nor_if_it_starts_from_an_old_copy_of_the_disk` in `crates/sim/tests/races/recoveries.rs`
- Expected to fail: `nor_if_it_starts_from_an_old_copy_and_hears_no_leader` in `crates/sim/tests/races/recoveries.rs`

The seeds again restart a switch with another disk after as little as 1 ms. That had been raised to two leases, which hid this bug.
