# far-worker: an instance whose every renewal came too late served nothing, and got no heir

**Mended.** The fix of [slow-log-fence](bug-slow-log-fence.md) brought it.

## How it showed

In the simulator, all that a worker sends or is sent was delayed by 100 ms more each half second, until the round trip was as long as the lease, or longer. Thirty seconds later nobody served its slots, and a drain
of it was rolled back.

## Cause

A worker tells the leader that its renewals arrive, however stale they are, since a slow log makes them stale too. Nobody could tell a slow log from a slow path.

## Fix

A renewal says how long it waited for the log, and the worker reports the rest of its round trip, and whether its lease has lapsed. The rest also has the wait at a leader that is behind with its reading, which must fence nobody.
But that is the same for every worker. So a renewal counts as late only if the lease has lapsed and another worker's round trip is half a lease shorter. Seven running are as good as seven that were lost, and the switches must still have lost the worker too.

If every worker is that far from the switches and the leader, none is fenced: an heir could hold no lease either.

## Cost

A few bytes in each renewal and each request for one. A slow log can again help to fence a worker, but only one that the switches have lost and that is a second further from the leader than another.

## Tests

In `crates/sim/tests/races/leases.rs`, where those of slow-log-fence pass as they were:

- `a_worker_whose_every_path_takes_longer_than_a_lease_gets_an_heir`
- `a_far_worker_gets_an_heir_at_any_distance_that_leaves_it_no_lease_and_though_the_log_is_slow`
- `a_far_worker_whose_lease_holds_is_not_fenced`
- `a_leader_that_is_far_from_every_worker_fences_none`

It was not run on the shipped program.

## Review

The fix has not been reviewed.
