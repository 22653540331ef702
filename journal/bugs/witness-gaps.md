+++
status = "open"
severity = "medium"
breaks = ["B4", "D102"]
harm = "wrong answer"
summary = "If the log and most switches are restored from snapshots during a partition, a fenced instance can serve again."
when = "The log and most witnesses are put back to before a failover, and the coordinators then hear the fenced instance and none that knows of its fence."
effect = "The fenced instance serves its old slots again. It does so beside their new owners if those still hold leases, or if a switch that was added since stays with it while all the others go over to them."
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

## Fix
Call the fenced worker A, and its successor B. With no leader, B's lease comes back only by the votes of all its voters, so no switch is then left to A. Two rules use that:

- A leader renews no lease while neither it nor that worker hears any switch, and too few witnesses answer to vouch for the log. No packet can reach the worker then. It renews again as soon as one switch is heard.
- A recovering switch that learns of an owner's fence from a worker's table revives no lease in its first 5 s. By then such a leader has stopped, and its last renewal has run out.

## Cost
If all the switches are down for over 4 s, the leases lapse, and traffic resumes one renewal later than it did. Switches that have missed a failover, and start with no leader, revive leases after 5 s and not 1.1 s.

## What is left
**That A serves again, alone, cannot be prevented.** Take a second run with no failover: the log's hosts and the switches lose power just after the copies would have been taken, B dies, and they start again.
A, the log, the coordinators and the switches have the same disks and receive the same messages in both runs. In the second, A holds the only copy of its flows, and nobody else has ever served them.
So a rule that keeps A idle in the first run also keeps the tier down after a power cut, until an operator vouches for the disks.

**Two owners at once are still possible,** and that is a bug:

- A switch joins the old log, and stays with its leader while all the others go over to B. The marked race shows this.
- By reading, the log and the witnesses are put back and led within the 2 s that B's last lease lasts.
- By reading, the rules above rely on A's report that it hears no switch, which the leader must get along with its requests.

The first would end if the leader needed half of the witnesses for every renewal. Then the death of most switches would stop the traffic of the rest.

## A fix that was taken out
Commits f87fcd2d and 74cb68b2 have a model and a rule: a log that has restarted with most of its witnesses waits until it has heard every node that it lists. By itself that rule allows two owners in the model, through
a successor that joined after the copies were taken. With a logged resumption, which switches do not cross, it holds in all 894,210 states.

It had a tier wait for its operator in too many cases: when witnesses were merely down, or only the coordinators had restarted. Five races failed with it, of which three lacked only that confirmation. It has not run on real processes.

## Tests
- `nor_if_its_leader_goes_on_hearing_only_the_fenced_worker` in `crates/sim/tests/races/old_copies.rs`
- `a_lease_that_ended_for_want_of_any_switch_is_back_with_the_first` in `crates/sim/tests/races/old_copies.rs`
- Expected to fail: `nor_if_a_new_switch_stays_with_that_leader` in `crates/sim/tests/races/old_copies.rs`
