+++
status = "mended"
+++

# witness-gaps: a log that is put back with its witnesses is led behind a partition

## Cause
A reading of the design listed four ways to two owners. [Catching up](rewound-hosts.md) closes those of an old directory that returns quickly and of a forgotten switch. It closes the other two while the coordinators hear the workers.

But a witness's position was not checked against the workers. If the log and most witnesses are put back, or the log is from before it had any, and the coordinators hear no worker that knows better, one of them leads.
It renews a fenced worker. If it goes on doing so while the switches renew that worker's successor, the slot has two owners.

## What was tried
Workers now count no votes from incarnations that their tables rule out, and switches revive no successor whose inheritance they cannot account for. That leaves one owner if the switches have joined the old log,
unless it has since used as many epochs. It does nothing about the leader's own renewals.

A witness that has just started could withhold its position until it has heard the workers. That was not built. It would not help while the partition hides the successor from the switches too.

## The first fix
Call the fenced worker A, and its successor B. With no leader, B's lease comes back only by the votes of all its voters, so no switch is then left to A. Two rules use that:

- A leader renews no lease while neither it nor that worker hears any switch, and too few witnesses answer to vouch for the log. No packet can reach the worker then. It renews again as soon as one switch is heard.
- A recovering switch that learns of an owner's fence from a worker's table revives no lease in its first 5 s. By then such a leader has stopped, and its last renewal has run out.

Two owners were still possible if a new switch joined the old log and stayed with its leader, or if the copies were led within the 2 s of B's last lease.

## Fix
A restarted witness no longer vouches for a log that has restarted too. A leader that can make up half of the witnesses only with restarted ones [calls the roll](../../docs/design/log.md#after-a-power-cut), and renews nobody until it has heard every node that the log lists, or the operator has confirmed it.
It then logs a resumption, which keeps the switches from any worker that it does not list. [The decision](../decisions/resumption.md) has what the model found.

The two rules of the first fix stay. They guard a tier whose format is 8, and one whose operator has confirmed an old copy by mistake.

## Cost
If the log restarts with most witnesses and a listed host does not return, the tier waits for `ferry confirm`. On an operator's own etcd, the restart of all coordinators counts as one of the log.

A log that restarts while most witnesses are down renews no lease until half of them answer, or they are forgotten. Before, it went on renewing those that had outlasted its restart. The switches still do, if most of them run.

## What no rule can prevent
**A may serve again, alone, if no node that knows of its fence is heard.** Take a second run with no failover: the log's hosts and the switches lose power just after the copies would have been taken, and B has not joined, or has died.
A, the log, the coordinators and the switches have the same disks and receive the same messages in both runs. In the second, A holds the only copy of its flows, and nobody else has ever served them.
So a rule that keeps A idle in the first run also keeps every tier down after a power cut, until an operator vouches for the disks.

**A silent witness must count as restarted once the leader needs a restarted one.** Of three witnesses, let V have run on, R have restarted, and U be silent. In one run U is dead and nothing was put back.
In another, R and U stored A's fence while V was cut off, and then R and the log were put back. The leader hears the same from V, R and A in both.
If it revives A, then in the second run U and V are a majority that can revive B, since V lacks the fence and need hear no more from the leader. So it must wait in both runs.

**A second running copy of the tier has its own owners.** Let the copies start behind a partition, with A, while the original log or a majority of later switches goes on renewing B.
The copies' side is the second run above. B's side receives what it would if those hosts had died, when it must go on.

Copies that start within a lease of the originals' stop were a separate bug, [put-back-at-once](put-back-at-once.md).

## A fix that was taken out
Commits f87fcd2d and 74cb68b2 have a model and a rule: a log that has restarted with most of its witnesses waits until it has heard every node that it lists. By itself that rule allows two owners in the model, through
a successor that joined after the copies were taken. With a logged resumption, which switches do not cross, it holds in all 894,210 states.

It had a tier wait for its operator in too many cases: when witnesses were merely down, or only the coordinators had restarted. Five races failed with it, of which three lacked only that confirmation. It has not run on real processes.

## Tests
- `nor_if_its_leader_goes_on_hearing_only_the_fenced_worker` in `crates/sim/tests/races/old_copies.rs`
- `nor_if_a_new_switch_stays_with_that_leader` in `crates/sim/tests/races/old_copies.rs`
- `a_lease_that_ended_for_want_of_any_switch_is_back_with_the_first` in `crates/sim/tests/races/old_copies.rs`
- `switches_do_not_go_over_to_such_a_successor_once_the_log_has_resumed` in `crates/sim/tests/races/resumptions.rs`
- `a_host_that_does_not_return_from_a_power_cut_is_named_and_the_operator_lets_the_tier_go_on` in `crates/sim/tests/races/resumptions.rs`
- `nobody_is_awaited_unless_both_the_log_and_most_witnesses_have_restarted` in `crates/sim/tests/races/resumptions.rs`
- `a_host_that_does_not_return_is_named_and_the_tier_goes_on_once_that_is_confirmed` in `crates/ferry/tests/commands/power_cut.rs`
- `nor_does_a_log_that_is_put_back_with_its_witnesses` in `crates/sim/tests/model.rs`
