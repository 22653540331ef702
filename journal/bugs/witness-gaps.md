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

A witness that has just started could withhold its position until it has heard the workers. That was not built. It would not help while the partition hides the successor from the switches too.

## What it would cost to mend the rest
In the test, A is the fenced worker and B its successor. The log and the switches are put back while B is cut off. The leader revives A. The switches are then put back once more, and come up on B's side of a partition.

- A, the log and the coordinators see just what they would if there had been no failover, the hosts had only restarted, and B had died. There A must get its lease back, and must keep it when the switches that it knows fall silent.
- B and the switches see just what they would if the switches had been put back once, and the coordinators had stayed down. There B must get its lease back, or no traffic passes without a leader.

No disk and no running node on either side holds anything that the other run lacks. So either both serve here, or one of them stays idle in a run in which it is the only owner.
An independent reading found that this makes it no limit, since one owner ranks above traffic without a leader. The argument also does not cover a successor that hears the switches all along, and not the coordinators. There the switches join the old log before they hear it, so the fenced worker serves, though alone.

## Tests
- Expected to fail: `nor_if_its_leader_goes_on_hearing_only_the_fenced_worker` in `crates/sim/tests/races/old_copies.rs`
