# far-worker: an instance whose every renewal came too late served nothing, and got no heir

**Partly mended.** The fix of [slow-log-fence](bug-slow-log-fence.md) brought it.

## How it showed

In the simulator, all that a worker sends or is sent was delayed by 100 ms more each half second, until the round trip was as long as the lease, or longer. Thirty seconds later nobody served its slots, and a drain
of it was rolled back.

## Cause

A worker tells the leader that its renewals arrive, however stale they are, since a slow log makes them stale too. Nobody could tell a slow log from a slow path.

## Fix

A renewal says how long it waited for the log, and the worker reports the rest of its round trip, and whether its lease has lapsed. The rest also has the wait at a leader that is behind with its reading, which must fence nobody.
But that is the same for every worker. So a renewal counts as late only if the lease has lapsed and another worker's round trip is half a lease shorter. Seven running are as good as seven that were lost, and the switches must still have lost the worker too.

If no worker is that much nearer to the leader, none is fenced, even if the switches renew one that could be the heir. The leader cannot tell that from its own slowness beside a worker that has only lost the switches.
No fix was tried for that. A smaller margin would only narrow it.

## Cost

A few bytes in each renewal and each request for one. A slow log can again help to fence a worker, but only one that the switches have lost and that is a second further from the leader than another.

## Tests

In `crates/sim/tests/races/leases.rs`, where those of slow-log-fence pass as they were:

- `a_worker_whose_every_path_takes_longer_than_a_lease_gets_an_heir`
- `a_far_worker_gets_an_heir_at_any_distance_that_leaves_it_no_lease_and_though_the_log_is_slow`
- `a_far_worker_whose_lease_holds_is_not_fenced`
- `a_leader_that_is_far_from_every_worker_fences_none`
- `a_leader_that_keeps_stalling_or_changing_takes_no_worker_for_a_far_one`
- `a_far_worker_gets_an_heir_though_the_leader_is_far_from_that_too`, expected to fail

In `crates/protocol/tests/rules/coordinator.rs`:

- `a_worker_is_far_only_by_anothers_round_trips_and_not_by_its_own`

The case `far-worker` holds on the shipped program.

## Known issue

If an instance's round trips to the switches and to the coordinators grow gradually to a lease (2 s by default), and no other instance is at least half a lease nearer to the leader, it stops serving but is not replaced.
Its connections, and new ones in its slots, are silent until the delay ends. Kill the instance, and another takes over its slots.

## Review

With half of the switches dead, a leader that stalled again and again for 0.7 to 2.5 s fenced nobody, with writes of up to 1.5 s. The escape above was found. The old tests only gained the new fields.
A worker's own last round trip counted as another's. It no longer does. A second reader found that mend sound, and added its test.
