+++
status = "mended"
+++

# half-deaf: an instance that hears only a few switches gets its heirs after six seconds

## How it showed
In [an audit of 30 minutes](../runs/audit-results.md#thirty-minutes-at-6c20f9a1), with seed 597890. For 3.5 s nothing reached a host that had two instances and one switch of three. By the table's versions two fences came 3.4 s into the cut, and heirs after 5.5 and 5.7 s.
In the simulator the heir comes after up to 5.9 s, and after 4.6 if the worker hears no switch at all.

## Cause
A worker tells the switches that it is leased while its lease holds and *any* renewal is fresh. One switch's renewals make no lease, but keep it saying so until the lease lapses, some 1.3 s longer. Only then do the others begin to count it lost.
They go on renewing it until the fence, since its requests arrive. So the wait for its lease to expire, 2.2 s, begins only then.

## Fix
Nobody renews a lease that has lapsed while its holder says that their answers do not arrive. A switch answers with no vote, and the leader with a refusal, once it has answered such a report in vain. So the wait for the expiry runs beside that for the fence.
A worker that such an answer does reach asks again at once, and is renewed. No wait is shorter: each still counts from the last renewal that was given.

Another was tried first, and left out. If only renewals that make a lease count as fresh, such a worker is fenced as soon as one that hears nothing, so a cut that it now survives would end its flows. Open flows come before the five seconds.

## Cost
A worker whose lease has lapsed in a cut or a freeze needs one more round trip to get it back from the switches. From the leader it does so only if a renewal has been lost, and then it needs one more write too.
No layout changes. A request's `answered` now goes by when the last answer came, and not by when it was asked for, or a far switch would never revive a lease.

## Tests
- `an_owner_that_hears_only_one_switch_has_a_successor_within_five_seconds` in `crates/sim/tests/races/leases.rs`
- `an_owner_that_hears_only_one_switch_for_almost_three_seconds_keeps_its_slots` in `crates/sim/tests/races/leases.rs`
- `a_far_owner_that_hears_the_switches_again_just_in_time_is_not_fenced` in `crates/sim/tests/races/leases.rs`

The audit that showed it has not been run again.

## Review
The first test fails without the fix. 8,400 scripted runs were compared before and after it: a worker frozen, deaf, half deaf or cut off for 1.25 to 2.8 s, or not at all, up to 200 ms away or losing up to half its datagrams, with a sound log, a slow one, no coordinator or no switch. None had two owners.

**The added round trip could bring a fence** that the worker had escaped before, when its deafness ended just in time. A switch now counts a worker as heard as soon as it says that answers reach it again. The runs with a fence were 3,460 before the fix, 3,469 with it, and 3,424 with this.
A little of that is left where the worker needs the leader. After 2 s of deafness at 50 ms, 9 of 12 were fenced, against 7. After 2.8 s with a slow log, 3 against 1 at 200 ms, and 4 against 2 with half the datagrams lost.
After a deafness that loses the leader's messages, the lease comes back up to 0.2 s later on average, and up to 0.5 s with a slow log.

The fix also opened a loss in a tier's first second, which is [mended](late-switch-loss.md#review).
