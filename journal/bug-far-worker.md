# far-worker: an instance whose every renewal comes too late serves nothing, and gets no heir

**Open.** The fix of [slow-log-fence](bug-slow-log-fence.md) brought it.

## How it showed

In the simulator, all that a worker sends or is sent was delayed by 100 ms more each half second, until the round trip was as long as the lease, or longer. Thirty seconds later nobody served its slots, and a drain
of it was rolled back. Before that fix it was fenced. It still is if the delay comes all at once.

## Cause

A worker tells the leader that its renewals arrive, however stale they are, since a slow log makes them stale too. It cannot tell a slow log from a slow path. So the leader hears it, and counts no renewal as vain.

## Fix

None was tried. A renewal could say how long the leader held the request, and count as heard only if the rest of its round trip was under a lease. But a request also waits unread at a leader that is
overloaded, and that must fence nobody. The old rule is no way back: it let a slow log end every flow of the tier.

## Cost

None yet.

## Tests

Expected to fail:

- `a_worker_whose_every_path_takes_longer_than_a_lease_gets_an_heir` in `crates/sim/tests/races/leases.rs`

## Known issue

If the round trip from an instance to the switches and to the coordinators grows gradually to a lease (2 s by default) or more, the instance stops serving but is not replaced, and cannot be drained.
Its connections, and new ones in its slots, are silent until the delay ends. Kill the instance, and another takes over its slots.

## Review

A review of that fix found it, and nobody else has looked at it.
