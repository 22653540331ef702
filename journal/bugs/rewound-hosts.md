+++
status = "mended"
+++

# rewound-hosts: switches that start from snapshots give a slot two owners

## How it showed
An independent test put the three hosts of the log, the coordinators and the switches back to snapshots, while the instances ran on. A fenced instance served its 214 dead connections again beside its successors, and reset 206 live ones.
After a growth instead of a failover, the new instance's connections passed nothing, and every switch said that it was ready.

## Cause
A switch trusted its own file. All three files lacked the fence, so all three voted for the fenced worker, though they heard workers with later tables. [old-copy](old-copy.md) and [forgotten-switch](forgotten-switch.md) have the same cause.

## Fix
A recovered switch is not ready, and revives no lease, until it has [caught up with the workers](../../docs/design/log.md#starting-with-no-leader), from which it fetches the newest table.

| other way | why not |
| --- | --- |
| No recovery without a leader | A rewound log has no leader, so all traffic would stop until a restore, which ends every connection. |
| Stay unready on hearing a later version | The same. And a worker that knows a later incarnation of the switch cannot be heard at all. |
| Wait for every worker | One dead instance would keep every switch out. |
| No vote at all until most instances have answered | Tried. In the race of a rewound log with one instance dead and one restarted, the last owner lost its lease for good. |
| Query every worker at each recovery, and have a worker with no leader write to switches that are silent for a lease | Built, in commit 0701819d. A successor that the files lacked was not heard in time if the switches restarted within 2 s, and never if a leader renewed it. It also added datagrams to every recovery and every cut. Now the requests for leases carry the same news. |
| Fetch the table over TCP | Firewalls need not let a switch connect to an instance. |

Two more rules cover a rewound log that is led for a moment, before the coordinators hear the workers. A worker counts no vote from an incarnation that its table shows to be over or never to have been.
And no switch revives a worker whose table is no newer, and that has yet inherited from an owner whose fence it lacks. [What that left](witness-gaps.md) took a partition as well.

## Cost
With no leader and a silent worker, a switch is ready after 2.8 s, where that took 0.65 s. It stays unready while it hears neither most instances nor one with a lease. A worker encodes its table on its packet thread, once, if a switch needs it.
A switch whose file lacks a configuration still waits for a leader, as before. So if that has changed since the snapshots, all traffic stops until the log is restored. To take it from the workers was tried, and worked in a race.
It was undone because in seed 2334 such a switch then carried a repeated SYN that was reset, probably for a backend whose return the witnesses had not stored.
A lease that has lapsed is revived no sooner than 1.1 s after the switch's start. A request for a lease is up to 23 bytes longer if its switch is silent or has recovered.
Workers of format 7 answer no query, so among those a switch waits for a leader if its file is behind. A worker that the file lacks is heard only once the upgrade is finalized.

## Tests
- `switches_that_are_all_put_back_learn_of_a_failover_from_the_workers` in `crates/sim/tests/races/old_copies.rs`
- `they_learn_of_a_worker_that_has_joined_since` in `crates/sim/tests/races/old_copies.rs`
- `they_do_not_take_the_word_of_the_fenced_worker_alone` in `crates/sim/tests/races/old_copies.rs`
- `a_successor_that_is_heard_late_waits_for_the_lease_that_was_revived_meanwhile` in `crates/sim/tests/races/old_copies.rs`
- `they_hear_a_successor_that_their_files_lack_before_they_revive_anyone` in `crates/sim/tests/races/old_copies.rs`
- `a_rewound_log_that_is_led_before_the_successor_is_heard_gives_no_second_owner` in `crates/sim/tests/races/old_copies.rs`
- `a_dead_instance_delays_a_recovery_by_a_lease_and_no_more` in `crates/sim/tests/races/old_copies.rs`
