+++
status = "open"
severity = "medium"
breaks = ["B12", "D43"]
harm = "outage"
summary = "If an instance dies during a second fault, its slots can go unserved until that fault ends."
when = "An instance dies while the log or most switches are down, leaders or voters keep restarting, reports are late, a foreign node is heard, or every possible successor has missed a configuration."
effect = "Failover takes over five seconds, and may not come at all while the second fault lasts. Meanwhile those slots serve no packet and reset no connection."
remedy = "Mend the second fault, and `ferry forget` dead switches."
+++

# late-heirs: a dead instance's flows are not reset within five seconds

Part of it is mended. 

## How it showed

The audit twice saw heirs after 5.2 and 8.1 s, while the leader heard no instance. Sweeps of deaths beside a lasting cut found more cases, some with no heir at all until it healed.

## Cause

Each case had its own:

| case | cause | now |
| --- | --- | --- |
| The leader hears no instance | It named only those that it heard | It falls back on those that the switches hear, which tell them |
| An heir has missed a configuration | It was named all the same | Those that have it come first |
| The configuration changes just before heirs are named, and one of them hears no coordinator (seed 1000008140001603) | Nobody had reported it yet, so all ranked alike, and that one's slots waited for its cut to heal | Of those that have not reported it, those that have told of a leader's renewal within half a lease come first |
| The only instance with the configuration is leaving (seed 9417502216) | One that is leaving came last, so the heir was one that hears no coordinator | One that cannot get the configuration comes last |
| The leader keeps restarting: 7.5 s | It took the lead back, and had to listen for a lease again | While the switches miss a worker, it leaves the first turns to its followers |
| The only coordinator has restarted, and the log then stands still for 2 s (seed 1900000216, in `every_overloads_queue_is_short`) | The fix above made it wait 0.7 s for followers, though it had long been listening. The heir had no lease yet, so it was given all that a switch had kept, which was that much longer | Only a process that has just started leaves the first turns to others. Such an heir is still given the whole backlog |
| A switch is cut off from the coordinators, or stops hearing the leader after the fence | Only the table told it | [The heir tells it](late-switch-loss.md) |
| The switches hear one coordinator of three: 6.3 s | Each of the others led for a lease | The second gives way after 250 ms, which is too soon for the first to come back |

## Fix

The table has what was mended. Giving way after half a lease was tried, and changed leaders whenever switches were a second late. These cases are left:

- **Every possible heir is cut off from the coordinators, and has missed a configuration.** It could lack an address or a longer timeout that the dead flows had. It was tried to have such an heir serve TCP, and refuse all UDP until
  the configuration came. The simulator's check of a quarantine's length had to excuse that wait. Its races passed, but in seed 1000000510 a server's packet got no refusal, where today it waits and gets one. The heir seems to have lacked its address. So the heir must leave waiting what it cannot answer,
  or the switches must carry the configuration. Neither was tried.
- **An heir is cut off within half a lease of being named, and the configuration changes meanwhile.** The leader cannot yet tell it from the others, and it waits likewise (reasoned).
- **Most switches are dead, out of reach or very late. No fix can exist** while traffic needs no coordinator. The rest of the tier sees just what it would if the owner and those switches were alive behind a
  partition. There an heir is a second owner, and even a reset ends a live flow. If every switch had to renew a lease, one dead switch and an outage of the log would stop all traffic.
- **Most of a recent set of voters are dead. None can exist,** by the same argument: switches that never heard of the change may still be renewing in the old set.
- **A foreign node is heard.** To let heirs pass it was tried, and undone. The node may be serving the dead owner's slots, so an operator who found two tiers on the same addresses, and killed the new one's owner,
  got a second owner all over again. Then it was tried to pass only a worker that had said for a whole lease that it had none, and that was undone too: one that was only cut off from its switches got its lease back,
  and served beside the heir. Nothing that such a node says shows that the rest of its tier has stopped.
- **Every coordinator keeps restarting before the fence.** A new process must listen for a lease before it fences anyone. With all three restarted every 2 s, no heir came in 20 s.
  The switches could say for how long a worker has been silent. That was not tried.
- **The voters keep being replaced** (seed 160000009316400715: fenced after 12.7 s). A new life of a switch takes half a lease to call a worker silent. The leader suspects only while every set of voters has enough such witnesses, and fences
  only after three eighths of a lease of that, unbroken. In the seed the voters were mostly one switch, replaced about every second. To let an earlier life's word stand could fence a sound worker that the new life is about to hear. That was not tried.
- **The dead owner's reports are still on their way** (seed 9417303999: fenced after 5.6 s, with a lease of 1.2 s). A storm had made them up to 5.1 s late. A report counts from when it is read, so the fence came a lease after the last,
  though the switches had long called the worker silent. The leader would have to date reports, as by the renewal that they answer. That was not tried.
- **The log is very slow, or it or every coordinator is down. No heir can be named,** since an owner changes only by the log. Logging the expiry and the heirs together would save one commit.
- **Most instances fall silent together.** Failover is then [held back on purpose](../decisions/outages.md), and that is no part of this bug. That design mends none of the cases above, since it only ever delays a fence.

The three arguments that no fix can exist, or no heir be named, were checked by someone else, by reading. The first two hold, and `a_dead_owner_and_most_switches_look_like_living_ones_until_an_operator_vouches` shows the two runs that nobody can tell apart.
The third holds for an heir, but says too much of a reset, which is all that a dead flow is owed and needs no owner. Most switches could agree among themselves to renew a silent worker no more, and then reset its flows. They would also have to
stop the leader renewing it, which it may do alone so that traffic outlives most switches. That is a second way to fence, and was not tried.

A second independent reading could not break the first two arguments either. They cover two of the cases above, and the entry has untried fixes for five others, so it stays a bug.

## Cost

An heir may be one that the leader cannot reach, which cannot be emptied until the cut heals. While no coordinator can get a fence to the switches, they change leaders a few times a lease (reasoned).
Just after both a change of configuration and an election, fewer instances may share a dead one's slots (reasoned).

## Tests

- `successors_serve_within_five_seconds_though_the_leader_hears_no_instance` in `crates/sim/tests/races/successors.rs`
- `successors_serve_within_five_seconds_though_one_has_missed_a_configuration` in `crates/sim/tests/races/successors.rs`
- `successors_serve_within_five_seconds_though_one_misses_a_configuration_just_before_they_are_named` in `crates/sim/tests/races/successors.rs`
- `successors_serve_within_five_seconds_though_the_switches_stop_hearing_the_leader_after_the_fence` in `crates/sim/tests/races/successors.rs`
- `successors_serve_within_five_seconds_at_a_switch_that_is_cut_off_from_the_coordinators` in `crates/sim/tests/races/successors.rs`
- `successors_serve_within_five_seconds_though_the_switches_hear_only_one_coordinator` in `crates/sim/tests/races/successors.rs`
- `successors_serve_within_five_seconds_though_the_only_one_with_the_configuration_is_leaving` in `crates/sim/tests/races/successors.rs`
- `successors_serve_within_five_seconds_though_the_leader_keeps_restarting_before_the_fence` in `crates/sim/tests/races/successors.rs`
- `no_successor_starts_beside_a_worker_of_another_tier_that_may_get_its_lease_back` in `crates/sim/tests/races/histories.rs`
- `no_successor_starts_beside_an_owner_of_another_tier_that_is_heard` in `crates/sim/tests/races/histories.rs`

On the shipped program, a death while the leader hears no instance lost 31,964 packets, and now passes in 2 runs of 2. The audit was not run again. Expected to fail:

- `successors_serve_within_five_seconds_though_all_are_cut_off_and_have_missed_a_configuration` in `crates/sim/tests/races/successors.rs`
- `successors_serve_within_five_seconds_though_most_switches_are_dead` in `crates/sim/tests/races/successors.rs`
- `successors_serve_within_five_seconds_though_most_switches_have_the_fence_four_seconds_late` in `crates/sim/tests/races/successors.rs`
- `successors_serve_within_five_seconds_though_the_only_switch_keeps_restarting` in `crates/sim/tests/races/successors.rs`
- `successors_serve_within_five_seconds_though_the_dead_owners_reports_are_five_seconds_late` in `crates/sim/tests/races/successors.rs`
- `successors_serve_within_five_seconds_though_the_log_is_very_slow` in `crates/sim/tests/races/successors.rs`
- `successors_serve_within_five_seconds_though_the_log_and_the_coordinators_are_down` in `crates/sim/tests/races/successors.rs`
- `successors_serve_within_five_seconds_though_a_node_of_another_tier_is_heard` in `crates/sim/tests/races/histories.rs`
- `successors_serve_within_five_seconds_though_the_only_former_voter_dies_with_the_owner` in `crates/sim/tests/races/switches.rs`

`successors_serve_within_five_seconds_though_a_switch_starts_again_and_again` in `crates/sim/tests/races/leases.rs` passes, since a restarted voter [no longer waits](../decisions/witnesses.md) before it votes.

Seed 700789, which is not in the sample, breaks `BoundedPause` by the first case that is left. One of two instances dies, and the other stops hearing the coordinators for 4 s, just before a new configuration. It is named heir after 0.6 s,
and serves only when the cut heals, 3.4 s later. Packets wait until then, and the checker objects to the first that came after its allowance for the death, which waited 1.05 s.

## Known issue

A dead instance's connections stay silent for over five seconds, and its slots take no new ones, while most switches are dead or late, the log is slow or down, `ferry status` lists a `foreign` node, or the instances that would inherit are cut off
from the coordinators and lack the latest configuration. Heirs follow when that ends. `ferry forget` the switches that you know to be dead, and stop any foreign node. An instance that is cut off from the coordinators and from all but a few switches can wait nearly eight seconds for its heir, if a switch keeps restarting meanwhile. If every coordinator keeps restarting every two seconds or so, they may not come until that stops. Nor do they while the only switch, or most voters, are replaced or restarted every second or so. If the network delays an instance's last reports to the coordinators by seconds, its heirs are later by as much.

## Review

A race showed that an heir which does not wait for a foreign node becomes a second owner, so it waits again. Another found [a cordoned instance passed over](cordon.md) for an heir that nobody could tell.
The rest was read, and its races run. A second review showed the same of an heir that passes a foreign worker with no lease, and undid that.
A second reader found that the race for a change that nobody has reported yet fails without its rule, and that seed 1000008140001603 fails before it and passes after.
By reading, the rule only orders instances that all lack the configuration, and never leaves a slot with no heir. An instance that is heard, hears no coordinator and lacks the configuration still comes before a cordoned one that has it, as it did before.

## The conditions in full
A dead instance's connections stay silent for over five seconds, and its slots take no new ones, while most switches are dead or late, the log is slow or down, `ferry status` lists a `foreign` node, or the instances that would inherit are cut off from the coordinators and lack the latest configuration. Successors follow when that ends. `ferry forget` the switches that you know to be dead, and stop any foreign node. An instance that is cut off from the coordinators and from all but a few switches can wait nearly eight seconds for its successor, if a switch keeps restarting meanwhile. If every coordinator keeps restarting every two seconds or so, they may not come until that stops. Nor do they while the only switch, or most voters, are replaced or restarted every second or so. If the network delays an instance's last reports to the coordinators by seconds, its successors are later by as much.
