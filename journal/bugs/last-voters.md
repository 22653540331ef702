+++
status = "limit"
severity = "low"
breaks = ["D32", "D54"]
harm = "outage"
summary = "If half of the switches are lost while no coordinator leads, all traffic stops until one does."
when = "While no coordinator leads, half of the switches die for good, or are stopped while they hear no instance."
effect = "All traffic stops until one leads."
remedy = "Stop no switch for good during an outage of the log."
+++

# last-voters: stopping most switches while no coordinator leads stops all traffic

Switches that crash, or are killed, and start again now [recover from their disks](../decisions/switch-recovery.md) and keep the leases going.
A switch that has had SIGTERM stays for its vote even if the log is lost. What is left is [a limit](#why-the-rest-is-a-limit). The other sections describe the earlier fix, by which a switch stays for its vote.

## Why the rest is a limit

A worker that hears no leader and only a minority of the voters must stop. It cannot tell that run from one in which the leader and the other voters are behind a partition, and have
named its successor. So the only question is whether a switch that has had SIGTERM may exit. The test that is expected to fail asks it not to, though it hears no worker with a lease for five leases.
That is all that it sees if the tier is being shut down and the workers are gone, when `a_switch_that_has_stayed_for_its_vote_exits_once_the_workers_are_gone` demands that it exit. A longer wait moves the line and does not remove it.

A lost log was a choice and no limit: two tests demanded opposite things of one run. Open flows rank above the time that a stop takes, so the switch now stays while the log is empty, as it does while the log is down.
It exits once a tier has been restored or founded in its place, since that tier waits for it.

One more case follows from disks that can be put back. If the leases have lapsed, a switch that has recovered from its disk helps to revive them only together with *every* other voter.
With one voter dead and another recovered, the third and the worker see just what they would see if the recovered one had an old copy of its file, and the dead one were keeping a successor leased behind a partition.

## How it showed
In about one in 500 [wider seeds](../decisions/simulator.md#wider-seeds) with long faults in which switches come and go. The log was down, and two switches of three had SIGTERM. They exited some seconds later, and the third one's packets then waited until the log was back.

## Cause
A switch resigns its vote through the log. If it could not, it exited all the same, five leases after its drain. With neither a leader nor most of the voters, no worker has a lease.

## Fix
A switch that cannot resign now stays for as long as some lease needs its vote (`switch/last_votes.rs`), as an instance stays for its flows. It finds that out by holding its vote back while a lease has plenty left, so one
that can be spared still exits on time, and two cannot each count on the other. [The protocol](../../docs/design/operations.md#a-switch-leaves) has the rule, and why it gives no second owner. No format changed. The systemd unit allows the stop five minutes, as an instance's does, and not one.

The first form of this kept a switch for ever in 4 of 1,200 seeds. In one, no lease could be revived even with its vote. In the others a lease of 500 ms ran low between two writes of a sound leader, and so seemed to have none. Neither now counts.

In seed 1000008500025500 a switch stayed under a leader. That leader heard too few switches to revive a lapsed lease. Votes then did, and for 0.2 s the worker had a lease that no leader had renewed. The time without a lease
counted as time without a leader, so one request bound the switch for five leases. Now a lease that has come back binds it only until the leader's renewal, if that comes within a round.

A voter that gave up used to stay listed, though it had told the coordinators that it was done. So a leader that came back took it for silent, and with half of the voters so, revived no lease until an operator forgot them.
Now the leader takes it out, as `ferry forget` would, if it has itself heard that word and the switch doubted no worker. A switch that was ahead of the log keeps whoever heard it from leading, as before.

**A vote cannot safely outlive its switch** instead, as a farewell that lets the others count it or do without it. Let two of three switches say farewell with the log down, exit, start again and join a new leader, while the third and a worker
are cut off. The leader hears just what it would if those two had crashed, and the third and the worker had died, since a switch keeps nothing on disk. In that run it must name heirs, so it does in this one, beside a worker that still has its lease.
`ferry forget` in place of the restart does the same. It would be safe only if heirs waited for every silent switch whenever most of the others had restarted or been forgotten, which gives up promise 4 in a commoner fault. That was reasoned, and not built.

**What is left:**

- A switch that is killed has crashed, and nothing tells that from a partition with a leader behind it. The same goes for one whose last word the next leader did not hear.
- The unit kills it after five minutes, so under systemd a longer outage is only put off. The review says why there is a limit.
- A switch that has heard no worker with a lease for five leases exits, or else one whose tier has been shut down, or that is cut off from all of it, never would.
- A switch that has failed to resign though there was a leader exits as before, even if that leader was lost within the last lease (reasoned).

## Cost
With no leader, a switch whose vote is needed outstays `--drain-timeout` and five leases, for as long as the outage lasts. Time gives way to open flows there, so D66 of [the promises](../../tools/promises/README.md) is not kept for it.
It takes no packets meanwhile, and its restart waits too. More may stay than are needed, if different workers lean on different ones. `systemctl stop` takes five minutes to end a switch that hangs.
If most of the log's hosts are rebooted at once, their switches hold the reboot up for those five minutes, and not 40 s, and there is no leader meanwhile (reasoned).
A lease that needs such a switch is renewed with about half of it left, and not three quarters, so it lapses after one lost request fewer (reasoned).

## Tests
- `traffic_goes_on_if_most_switches_are_stopped_while_there_is_no_leader` in `crates/sim/tests/races/switches.rs`
- `switches_that_are_stopped_with_no_leader_leave_a_majority_however_their_stops_fall` in `crates/sim/tests/races/switches.rs`
- `a_switch_that_is_stopped_with_no_leader_stays_in_place_of_one_that_is_dead_or_cut_off` in `crates/sim/tests/races/switches.rs`
- `a_switch_that_has_stayed_for_its_vote_resigns_once_there_is_a_leader` in `crates/sim/tests/races/switches.rs`
- `a_switch_that_has_stayed_for_its_vote_does_not_trust_a_log_that_is_back_for_a_moment` in `crates/sim/tests/races/switches.rs`
- `a_switch_that_has_stayed_for_its_vote_exits_once_the_workers_are_gone` in `crates/sim/tests/races/switches.rs`
- `a_switch_that_cannot_resign_does_not_stay_for_a_short_lease_that_a_leader_renews` in `crates/sim/tests/races/switches.rs`
- `a_switch_that_cannot_resign_does_not_stay_for_a_lease_that_it_cannot_bring_back` in `crates/sim/tests/races/switches.rs`
- `a_fence_that_races_the_stop_of_most_switches_gives_no_second_owner` in `crates/sim/tests/races/switches.rs`
- `a_switch_that_has_stayed_for_its_vote_is_waited_for_behind_a_partition` in `crates/sim/tests/races/switches.rs`
- `switches_that_are_stopped_before_a_log_is_rewound_give_no_second_owner` in `crates/sim/tests/races/switches.rs`
- `switches_that_are_all_stopped_with_no_leader_exit_once_there_is_one` in `crates/sim/tests/races/switches.rs`
- `switches_that_are_all_stopped_with_no_leader_exit_once_the_workers_are_gone` in `crates/sim/tests/races/switches.rs`
- `traffic_goes_on_if_most_switches_are_stopped_while_the_log_is_lost` in `crates/sim/tests/races/switches.rs`
- `a_switch_of_a_lost_log_does_not_stay_once_another_tier_has_been_founded` in `crates/sim/tests/races/switches.rs`
- `a_switch_holds_up_its_host_for_a_limited_time_and_never_the_log` in `crates/ferry/tests/commands/units.rs`
- `nor_for_one_that_has_come_back_just_ahead_of_a_leaders_renewal` in `crates/sim/tests/races/switches.rs`
- `it_returns_with_the_leader_though_those_switches_are_not_back` in `crates/sim/tests/races/switches.rs`
- `traffic_goes_on_if_one_switch_is_stopped_with_no_leader_and_another_crashes_for_a_moment` in `crates/sim/tests/races/switches.rs`

Expected to fail:

- `traffic_returns_after_a_long_cut_from_switches_that_were_stopped_with_no_leader` in `crates/sim/tests/races/switches.rs`

## Review
Two ways were found in which a switch did not exit.

- **A lost log.** In seed 1000002000000253 the log was lost amid a change of voters, and a switch that had had SIGTERM stayed for ever, to resign through it. A switch that a leader takes for foreign now does not stay.
  That gives up this fix for a lost log, from which every way on ends all connections anyway.
- **A reboot** (reasoned). The unit at first set no limit on the stop. The runbook puts a switch beside a member of the log, which a reboot stops at once. So the switch could wait for a leader that waited for the reboot.
  The limit is now five minutes. To stop the switch first, with `After=`, would be worse: systemd would then not start the log's member while the switch was stopping.

No second owner was found. By reading, the change only takes votes out of answers, and a request that gets none is still reported as renewed and counted as backed, which can only make an heir wait longer.
1,500 fresh seeds in which switches come and go passed, a third of them on rings and a third with long faults.

It was tried once each on real processes, with three switches, 50 connections and the log killed, but not under systemd:

| SIGTERM to | and then | what happened |
| --- | --- | --- |
| two | the log returns | One stayed, and all 50 passed meanwhile. It exited 1.5 s after the log had started. `ferry audit` found nothing. |
| all | the log returns | All three stayed, and exited 1.4 s after. Once they had started again all 50 passed, and the audit found nothing. |
| all | the instances end | Two had stayed, and exited 10 s later. |
| all | SIGINT, or `ferry down` | Two had stayed, and ended at once. |
| two, with the log lost instead | | Both exited. |

A later review attacked the taking out of a voter that has given up. In 160 scripted runs a switch that had forgotten a fence gave up under a rewound log, heard by all coordinators, some or none. None had two owners.
Nor did any of 150 runs with a sound log break a promise, in which up to three switches were stopped and started again amid outages and late messages.
No run needed the rule that the voter must have doubted no worker. It rests on reasoning, and no test fails without it.
