+++
status = "mended"
+++

# slow-log-fence: a slow log gets a healthy instance fenced, or all of them

## How it showed

An instance that was cut off from the switches alone was fenced once the log's leader was 120 ms away. With one of two switches dead and writes of 1.5 to 3 s, every worker was fenced in one batch.

## Cause

A worker called itself unleased once its last renewal had been *asked for* 625 ms ago, and the leader took its own slowness for the worker's deafness.

## Fix

A worker says whether a renewal has *arrived* since it last asked, however stale. The leader counts the renewals that it sends in vain, and fences after seven.
Counting only those whose write was quick was tried first, but then a deaf worker was never fenced while the log was slow.

## Cost

A worker that is truly deaf is fenced after seven writes, however long those take. One whose every path slowly comes to take longer than a lease was no longer fenced:
that is [far-worker](far-worker.md), which has been mended since.

## Tests

- `a_slow_log_fences_no_worker_that_only_the_leader_renews` in `crates/sim/tests/races/leases.rs`
- `a_slow_log_does_not_fence_the_whole_tier_while_half_of_the_switches_are_dead` in `crates/sim/tests/races/leases.rs`
- `no_slowness_of_the_log_fences_a_worker_that_hears_the_leader` in `crates/sim/tests/races/leases.rs`
- `a_slow_log_does_not_keep_a_deaf_worker_from_its_fence` in `crates/sim/tests/races/leases.rs`
- `a_worker_that_only_the_leader_renews_is_not_fenced_for_spells_of_deafness_that_add_up` in `crates/sim/tests/races/leases.rs`

On the shipped program, with the log's leader 120 ms away, the instance was fenced in 2 runs of 2 before, and in 0 of 2 now.

## Review

Read, and its races run. No way was found to count seven renewals against a worker that hears them, by a backlog, an outage of the log or a change of leader. The second cost was found so, and a race has since shown it.
