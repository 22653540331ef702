+++
status = "mended"
+++

# shared-core: a worker that shares its core is never shed for, and its packets wait without bound

Mended by [the window and the deadline](../decisions/window-and-deadline.md), which replaced the overload control that is described below. Its tests pass, and are no longer marked.

Part of it is mended. The queue is shed for, but the first packets of a steep step still wait too long. The fix brought [a bug of its own](crowded-rescale.md), which is partly mended.

## How it showed
Beside one busy process, packets waited 1.9 to 3.2 s. Four workers on two cores kept them for 18 s.

## Cause
Only time on a core counted towards saturation.

## Fix
Once a packet is sure to wait 110 ms, waiting for a core counts too, for as long as shedding then goes on. Either the oldest has waited that long, or the newest would even with the whole core. So do stalls that keep coming, as under a quota.
A move gives way first: such a worker gives it 2% of its time, and if the waits began during the move it stays at that. A move that comes to relieve it gets the usual quarter.

The judge had to follow, which is a new excuse. It counts waits only once a packet of that worker's own slots takes 100 ms, and while that overload lasts. Shedding that begins with an operation still fails a run, unless time on a core alone explains it.

## Cost
A rescale on a machine whose cores are all full [sheds](crowded-rescale.md) once it has delayed packets by 0.45 s.
At over twice what a worker's share carries, the first packets can still wait over 250 ms. So the case `shared-core`, which first showed this bug, still fails: with 554 ms at 069545a, where it had 3,814.

Traces on a busy machine show why. The worker had 18 to 32% of its core, so the case was a [step](many-switches.md) to six to nine times what it carried. Its first 105 ms queued 0.6 s of work, and waiting for the oldest packet to be late added 40 ms and a quarter more.
To go by the newest as well removes that last part. In the simulator, 1.5 cores' worth on half a core then waits 267 ms and not 380, and two cores' worth on 70% waits 232 and not 338.
Run alternately on that machine, the case had 399, 511, 574, 1,118 and 3,755 ms with it, and 531 to 932 without. The two long ones were not traced. In a traced run of 1,633 ms, one wait of 20 ms passed for a stall just as shedding began, which put that off by another 100 ms. No mend of that has been tried.

It was also tried to shed as soon as 200 ms are queued at the present share. Nine runs had 314 to 1,633 ms, five of them under 450. That was not kept: it sheds for a worker that loses its core for a tenth of a second, though no packet need be 100 ms late.

## Tests
`so_does_that_of_one_that_is_offered_three_times_what_a_small_share_carries` in `crates/sim/tests/races/overload/waits.rs`.

## Tests of the earlier overload control
Those that tested its arithmetic were deleted with it.
`the_queue_of_a_worker_that_shares_its_core_stays_short` and those after it in `crates/sim/tests/races/overload/waits.rs`. Still failing there: `so_does_that_of_one_that_is_offered_three_times_what_a_small_share_carries`. `stalls_that_keep_coming_are_an_overload` and
`waits_for_a_core_that_began_during_a_move_earn_it_no_fixed_share` in `crates/protocol/src/overload/mod.rs`. `waiting_for_a_core_is_an_overload_only_behind_a_long_queue_of_the_workers_own` and the two after it in `crates/lab/src/judge/tests/overload.rs`.
Run again, the longest wait was 184 ms beside the busy process, and 245 ms with four workers on two cores. A rescue on eight cores was not run. On four the runner could not keep up, and both runs were invalid, with delays of 2.4 and 3.6 s.

## Review
The judge's new excuse was too wide in two ways, both mended: a freeze passed for a wait for a core, and waits went into the price of a packet, which excused what a rescale shed on a full machine.
A tier with 40,000 packets a second shed nothing in a rescale beside 12, 36 and 72 busy processes on three cores.
`rescue-small` passed twice on those cores. Beside four busy processes it still delayed packets by 1.1 and 1.7 s, against 4.7 and 10.5 s before. The switches and the runner were short of a core too, and which of them held the queue was not traced.
That narrowing was checked by reading, by someone who had not written it: both changes only take excuses away. A packet's price can only fall, and waits count in fewer windows. A freeze can still prolong an overload, as before.
To go by the newest packet too was a reviewer's mend. It changed the unit test of when a waiting worker sheds, whose first case had 200 ms of work queued and expected no shedding. That now pins 100 and 150 ms for each of the two measures.
A second reader agrees that the old case was wrong: on half a core, the newest of those packets waits 400 ms, and 250 are promised. The price is that a worker whose whole core is about to come back may shed for a wait of 110 to 250 ms (reasoned).
