# last-voters: stopping most switches while no coordinator leads stops all traffic

**Partly mended.**

## How it showed
In about one in 500 [wider seeds](simulator.md#wider-seeds) with long faults in which switches come and go. The log was down, and two switches of three had SIGTERM. They exited some seconds later, and the third one's packets then waited until the log was back.

## Cause
A switch resigns its vote through the log. If it could not, it exited all the same, five leases after its drain. With neither a leader nor most of the voters, no worker has a lease.

## Fix
A switch that cannot resign now stays for as long as some lease needs its vote (`switch/last_votes.rs`), as an instance stays for its flows. It finds that out by holding its vote back while a lease has plenty left, so one
that can be spared still exits on time, and two cannot each count on the other. [The protocol](../docs/protocol.md#a-switch) has the rule, and why it gives no second owner. No format changed. The systemd unit no longer limits the stop.

The first form of this kept a switch for ever in 4 of 1,200 seeds. In one, no lease could be revived even with its vote. In the others a lease of 500 ms ran low between two writes of a sound leader, and so seemed to have none. Neither now counts.

**A vote cannot safely outlive its switch** instead, as a farewell that lets the others count it or do without it. Let two of three switches say farewell with the log down, exit, start again and join a new leader, while the third and a worker
are cut off. The leader hears just what it would if those two had crashed, and the third and the worker had died, since a switch keeps nothing on disk. In that run it must name heirs, so it does in this one, beside a worker that still has its lease.
`ferry forget` in place of the restart does the same. It would be safe only if heirs waited for every silent switch whenever most of the others had restarted or been forgotten, which gives up promise 4 in a commoner fault. That was reasoned, and not built.

**What is left:**

- A switch that is killed has crashed, and nothing tells that from a partition with a leader behind it.
- A switch that has heard no worker with a lease for five leases exits, or else one whose tier has been shut down, or that is cut off from all of it, never would.
- A switch that has failed to resign though there was a leader exits as before, even if that leader was lost within the last lease (reasoned).

## Cost
With no leader, a switch whose vote is needed outstays `--drain-timeout` and five leases, for as long as the outage lasts. Time gives way to open flows there, so D66 of [the promises](../docs/promises.md) is not kept for it.
It takes no packets meanwhile, and its restart waits too. More may stay than are needed, if different workers lean on different ones. `systemctl stop` no longer ends a switch that hangs.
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

All are in the simulator. It was not tried on real processes, or under systemd. Expected to fail:

- `traffic_returns_after_a_long_cut_from_switches_that_were_stopped_with_no_leader` in `crates/sim/tests/races/switches.rs`

## Known issue
While no coordinator leads, a switch that has had SIGTERM stays if its vote is needed. If half of the switches or more end all the same, all traffic stops until one leads again, also through the switches that still run. That happens if a supervisor kills them, or if for five leases they hear no instance that has a lease. Set no limit on a switch's stop, and stop no switch during an outage of the log.

## Review
Not reviewed.
