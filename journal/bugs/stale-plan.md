+++
status = "mended"
+++

# stale-plan: a scale just after a burst of new flows ended out of balance

## How it showed

A scale at the instant that traffic began was `complete` with 1.34 times the mean of flows on one instance, and once with 2.5 times. One for which there was no room was admitted.

## Cause

An operation was admitted and planned by the workers' last reports of their slots, which are up to half a second old. The first race below shows that this is enough; the two runs were not traced.
`switch-smoke` once ended at 2.43 times the mean, by a program that lacked the fix below. With the fix it passed in 36 runs of 36.

## Fix

When an operation is asked for, the leader has every worker that serves report at once, and decides when all have, or after 100 ms. That runs beside the write that each request waits for anyway.

So the counts of flows are no older than the request, but for a worker that does not answer in that time, and a slot that came to its worker in the last 100 ms. A rate of packets is still a mean over up to half a second.
A burst may also come while the operation runs. So a second after it has ended, the leader plans once more, and begins a `keep N` if some worker should give up over a fifth of its slots or flows.
The command itself can thus still return before the tier is even. Nothing can foresee a burst, and to plan again until nothing changes would pause flows without end.

## Cost

Two small messages and a report for each worker that serves. An operation begins 100 ms later while one of them has just fallen silent.

## Tests

In `crates/sim/tests/races/moves.rs`. It was not run on the shipped program.

- `a_scale_just_after_a_burst_of_new_flows_ends_in_balance`
- `a_drain_just_after_a_burst_of_new_flows_is_refused_if_they_leave_no_room`

In `crates/sim/tests/races/size.rs`: `a_scale_during_a_burst_of_new_flows_ends_in_balance`.

## Review

An independent review asked for a scale while the only owner could not answer, once and then every 30 ms. It began after 122 ms either way, and after 3 ms with no fault. A request that is behind it waits as long.
By reading, heirs, fences, the emptying of an instance that is to exit and the autoscaler do not wait, so the last two still go by the older reports.

Two old races in `crates/sim/tests/races/next_hops.rs` now drain where they grew. With fresh loads a scale leaves their one busy slot in place and moves the idle one, which has no packets to wait for. A drain moves the busy slot too, and they assert what they did.
