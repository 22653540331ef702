+++
status = "open"
severity = "medium"
breaks = ["B4", "D102"]
harm = "wrong answer"
summary = "If the log and most switches are restored from snapshots during a partition, a slot can have two owners."
when = "The log and most witnesses are put back to before a failover, and the coordinators then hear the fenced instance and none that knows of its fence."
effect = "The fenced instance serves its old slots again, perhaps beside their new owners."
remedy = "Empty a switch's state directory when you restore its host."
+++

# witness-gaps: a log that is put back with its witnesses is led behind a partition

## Cause
A reading of the design listed four ways to two owners. [Catching up](rewound-hosts.md) closes those of an old directory that returns quickly and of a forgotten switch. It closes the other two while the coordinators hear the workers.

But a witness's position is not checked against the workers. If the log and most witnesses are put back, or the log is from before it had any, and the coordinators hear no worker that knows better, one of them leads.
It renews a fenced worker. If it goes on doing so while the switches renew that worker's successor, the slot has two owners.

## What was tried
Workers now count no votes from incarnations that their tables rule out, and switches revive no successor whose inheritance they cannot account for. That leaves one owner if the switches have joined the old log,
unless it has since used as many epochs. It does nothing about the leader's own renewals.

Not tried: a witness that has just started could withhold its position until it has caught up, and pass the workers' versions and digests on to the coordinators.

## Tests
- Expected to fail: `nor_if_its_leader_goes_on_hearing_only_the_fenced_worker` in `crates/sim/tests/races/old_copies.rs`
