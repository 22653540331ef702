+++
status = "mended"
+++

# far-worker: an instance whose every renewal came too late served nothing, and got no heir

The fix of [slow-log-fence](slow-log-fence.md) brought it.

## How it showed

In the simulator, all that a worker sends or is sent was delayed by 100 ms more each half second, until the round trip was as long as the lease, or longer. Thirty seconds later nobody served its slots, and a drain
of it was rolled back.

## Cause

A worker tells the leader that its renewals arrive, however stale they are, since a slow log makes them stale too. Nobody could tell a slow log from a slow path.

## Fix

A renewal says how long it waited for the log, and the worker reports the rest of its round trip, and whether its lease has lapsed. The rest also has the wait at a leader that is behind with its reading, which must fence nobody.
But that is the same for every worker. So a renewal counts as late only if the lease has lapsed and another worker's round trip is half a lease shorter. Seven running are as good as seven that were lost, and the switches must still have lost the worker too.

The leader may be far from every worker, while the switches renew one that could be the heir. So a renewal also counts as late if the lease has lapsed, the round trip alone leaves next to none (a 32nd of a lease or less),
and another worker holds a lease and is heard by both the leader and the switches. If none does, nobody could serve the slots, and a fence would only end flows.

Both rules only decide when to fence. An heir waits out the lease as after any other fence.

## Cost

A few bytes in each renewal and each request for one. A slow log can again help to fence a worker, but only one that the switches have lost and that is a second further from the leader than another.

The leader cannot tell its own distance from a worker's. So a worker that has lost the switches is now fenced if the leader is 1.94 s behind for seven renewals running, just as if it had lost the leader too.
It was serving next to nothing, but its flows would have lived if either fault had ended. The leader's stalls did not do that in the race below.

## Tests

In `crates/sim/tests/races/leases.rs`, where those of slow-log-fence pass as they were:

- `a_worker_whose_every_path_takes_longer_than_a_lease_gets_a_successor`
- `a_far_worker_gets_a_successor_at_any_distance_that_leaves_it_no_lease_and_though_the_log_is_slow`
- `a_far_worker_whose_lease_holds_is_not_fenced`
- `a_leader_that_is_far_from_every_worker_fences_none`
- `a_leader_that_keeps_stalling_or_changing_takes_no_worker_for_a_far_one`
- `a_far_worker_gets_a_successor_though_the_leader_is_far_from_that_too`
- `a_far_worker_gets_a_successor_that_is_no_nearer_to_the_leader`
- `a_leader_that_keeps_stalling_does_not_fence_a_worker_that_has_only_lost_the_switches`
- `a_far_leader_does_not_fence_a_worker_that_has_lost_the_switches_while_its_renewals_are_of_use`

In `crates/protocol/tests/rules/coordinator.rs`:

- `a_worker_is_far_only_by_anothers_round_trips_and_not_by_its_own`

The case `far-worker` held on the shipped program with the first rule. The second was run only in the simulator.

## Review

With half of the switches dead, a leader that stalled again and again for 0.7 to 2.5 s fenced nobody, with writes of up to 1.5 s. The escape above was found. The old tests only gained the new fields.
A worker's own last round trip counted as another's. It no longer does. A second reader found that mend sound, and added its test.

The second rule first began at seven eighths of a lease. A leader 0.89 s away then fenced a worker that had only lost the switches, and that still held a lease for most of the time. The rule now begins at 31/32 of a lease.
A whole lease was tried, and left a worker on that very edge with neither a lease nor an heir. A worker that is a little nearer serves in snatches and is left alone, and so is one that lacks a lease only because the log is slow too.
The cost above is real: with a leader a second away, that worker is fenced though the other coordinators are near. Nothing makes a far leader give way.
Writes of up to 8 s fenced nobody, and nor did stalls of 1.8 to 2.5 s, one after another, of the leader, of all coordinators or of the log.
