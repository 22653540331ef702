+++
status = "open"
severity = "medium"
breaks = ["D39", "D41"]
harm = "lost packets"
summary = "After a busy worker stalls, packets stay late for seconds, and some may be shed."
when = "A worker that is over two thirds busy stalls."
effect = "Packets stay late for several times the stall's length: about 4 s after a freeze of 1 s. Audits have also lost up to 360 packets just after a freeze, which were most likely shed."
remedy = "Keep headroom."
+++

# stall-sheds: after a stall, packets are shed that the worker could carry

Most of this was mended by [the window and the deadline](../decisions/window-and-deadline.md), which replaced the overload control that is described below. What is left is a worker at over 90%: the backlog of a freeze of 1 s shrinks too slowly to clear and too fast to be shed, so packets are late for about four seconds.

**What is left may be a limit.** A freeze of 1 s at a load of L leaves L seconds of work, which takes L / (1 - L) seconds to clear. So packets are late for seconds at any load over two thirds, unless the tier sheds packets that it could carry, and
a lost packet ranks above a late one. Nobody else has checked this argument, so the entry stays open.

**A fix that was undone.** Commit eca4bbab cut a backlog's grace to 180 ms once its worker had been busy with it for three leases, and shed the older packets. With it the race `nor_does_it_wait_behind_a_backlog_that_is_not_shed` passed, and so did seeds 1910001689, 1955000179, 1000001947320407 and 1000001941000059.
But it lost packets that used to be only late: a stall of T seconds at a load of L shed if T L / (1 - L) was over about 7 s. An independent reading found that this breaks D39, by which nothing is shed for a stall alone. A lost packet is worse than a late one, so the fix was taken out.

No rule seems to keep both the packets and the bound. In that race the worker has 4 s of work when the cut ends, and a fresh packet may not pass its own flow's, so it is late unless something is shed.
To shed the fresh packets and keep the old ones would lose fewer when the load has fallen, but would stop all live traffic in order to deliver packets that are seconds old. It was not built.

## How it showed
A freeze of 300 ms shed 4,514 packets at 60% busy, and 15,580 at 73%. The autoscaler aims at 70%.

The audit at 950b9b53, with seed 168990, lost 19 packets in silence that are most likely this bug's. An instance had woken from a freeze of 1.8 s, on two cores that the whole tier shared. Of the next 225 ms, some thread of it waited for a core in 202.
Then, for 17 ms, one of its workers lost 20 of the 26 packets that were sent to its slots, one of which had an excuse. That worker is offered about 1,000 a second. Those lost and those that passed alternate, even for one slot and one switch, as when a switch sheds by chance.
The audit does not record `ferry_switch_shed_total`, so that they were shed is **inferred**. Two moves of those slots had been aborted 15 ms before, and its backlog took 190 ms more to leave.

Seeds 481192 and 569748 lost 360 and 309 packets in the same way, just after two switches woke from a freeze, for an instance that waited for a core nine tenths of the time.

## Cause
The catch-up saturates the worker, and it shed from 70% of its capacity, though the queue was shrinking. And a stall in a turn with many packets passed for work.

Waits for a core counted as soon as the queue was 110 ms long, and a fault's backlog is that from the start. So one bad tenth of a second shed. And a switch that was still reading its socket when its catch-up ended
gave the rate at which it read for what it was offered. Scripts show both. That they were the audits' causes is inferred.

## Fix
Shedding begins only if the queue is as long as it has ever been in this spell, and over 95% of the capacity is offered. That mark comes down by a twentieth of what the worker carries, so no queue stands for ever.
A stall sets it at half as much again as the queue that it left: in the next 100 ms the switches are catching up too, by datagram, and without that margin three runs of six still shed.
The margin ends after 0.6 s, which covers the switches' catch-up of 400 ms at most. From then on the mark is never more than 25 ms above the queue.
At over 150% the mark is ignored, except just after a stall: copies on a link that went back to its ring had raised it, and put off shedding by 95 ms (seed 1000001940000872).

A long turn is a stall unless its packets explain it, at four times what they have lately cost. It counts as idle time, so the worker is measured afresh. The third that comes before the worker has caught up counts as a wait for a core, as does any while it sheds.

Waits count only once half of the queue has gathered while the worker was trying to carry it, reckoned as if a quarter more were offered. Nor do they while 15 ms of its core would clear the queue.
A switch measures what it is offered by when the packets came, and a new link leaves out those that came before it.

## Cost
A slight overload just after a stall is shed up to about 0.9 s late. Under a quota, shedding may begin one period later. Both are reasoned.
If a worker stays short of its core behind a backlog, that may double before anything is shed. With under a sixteenth of a core, 15 ms of work is a wait of over 250: 330 ms on a twentieth, where it was 180.
On half a core that is offered 70% and cut off for a third of the time, packets wait for up to 3.4 s. Without the rule of half the queue, shorter runs showed 1.6 s.

Below 95% nothing is shed, so a queue may take twenty times its length to clear. To shed there would lose packets that the worker can carry, which is the bug that was mended.
No rule can keep both promises there: a second's stall at 90% leaves 0.9 s of accepted work, which only the spare tenth or shedding can remove. Time is the one that gives way.

Which seeds break that bound changes with the product. Seeds 1910001291 and 1910001689 have, and were not traced. In 1955000179 and in 1910004360, a fault at twice the capacity leaves one worker over 3 s of accepted packets. It works them off without a rest, and is offered too little to shed.
So a packet that comes seconds after the fault is accepted, and waits behind them for 0.6 to 1.2 s.
Seed 1910001689 failed again at e36affc1, and was traced. A packet that comes 5.3 s after the faults finds 6,020 ahead of it on a link with 2.2 s of grace, and takes 928 ms.

Seed 1000001920000092 failed at 54e1a29, with 476 ms, and has since passed by chance. A cut leaves two workers with long queues, each is then offered about 95% of what it carries, and a drain joins the two queues after the fault's own packets have left.

`an_overload_that_follows_a_stall_soon_has_a_short_queue` passes on rings by its timing. At 6604b81c, with the freeze put off by 0 to 15 ms, 4 runs of 16 had delays of 357 to 627 ms. That was not traced.

Stalls and waits that go on until they have made half of the queue are still taken for the worker's capacity, since a quota looks just the same.

A gap of 5 ms between turns ends an overload, as scenarios define it, and all is then admitted for most of a tenth of a second. In a steep overload that queues more than shedding takes off before the next gap.
That may be why the case `overload` had waits of 4.2 s with a fifth of its time stolen. No fix was tried: to shed through a gap, the definition and both checkers must change.

## Tests
`the_queue_that_a_stall_leaves_at_a_nearly_full_worker_is_soon_short` in `crates/sim/tests/races/overload/stalls.rs` and `nor_does_it_wait_behind_a_backlog_that_is_not_shed` are expected to fail. The others in that file pass. Seeds 1910001689 and 1955000179 were marked too, and now pass with no fix of this bug, most likely because they were redrawn.

## Tests of the earlier overload control
Those that tested its arithmetic were deleted with it.
`a_stall_sheds_nothing_for_a_worker_that_can_carry_what_it_is_offered` in `crates/sim/tests/races/overload/stalls.rs`. `a_stall_in_a_turn_that_has_many_packets_is_no_saturation`, `nothing_is_shed_while_a_long_queue_shrinks` and
`the_queue_that_a_stall_leaves_may_grow_by_half_before_anything_is_shed` in `crates/protocol/src/overload/mod.rs`.
`an_overload_that_follows_a_stall_soon_has_a_short_queue` in `crates/sim/tests/races/overload/stalls.rs`. `a_second_stall_sheds_nothing_for_a_worker_that_has_time_to_spare` in `crates/protocol/src/overload/mod.rs`.
`a_short_wait_for_the_core_behind_a_stalls_backlog_sheds_nothing` and `a_core_that_stays_too_small_after_a_stall_is_shed_for` in `crates/sim/tests/races/overload/stalls.rs`.
`a_third_stall_sheds_nothing_for_a_worker_that_has_time_to_spare` and the two after it in `crates/protocol/src/overload/mod.rs`. `a_switch_that_is_slow_to_read_its_backlog_says_no_more_than_it_was_offered` and the one after it in `crates/protocol/tests/backlog.rs`.
Audit seeds 481192 and 569748 were run again once each, on two cores of a very busy machine, of which one was stalled for a tenth of the time. Both had the same freezes, and passed with nothing shed.
That proves little: without these mends the first had shed in two runs of two, but the second had already passed that freeze once with nothing shed.
The freeze again, before the margin had an end, on four cores of a busy machine: nothing was shed at 72 and 75% on rings, nor at 69% on UDP. At 71 to 79% on UDP, with the switches and the runner on the same three cores, three runs of six shed 21,750 to 86,809.
The worker was then short of a core: at 2514181 four runs shed nothing, but three of them never caught up. That wants a run on idle cores.

`seeds_whose_faults_leave_a_long_backlog_pass` in `crates/sim/tests/seeds.rs` runs the five seeds that have broken the bound.

## Review
Freezes of a worker, twice over, and of one or all switches shed nothing in the simulator at up to 90%. The runs on UDP were made, and two bugs of the fix were found: a margin with no end let a slight overload keep a stall's queue for 7 s, and a second stall was taken for the worker's capacity.
Their mends have run only in the simulator. A second review read them and ran 18,000 fresh overloaded seeds, half of them on rings. Four failed, none by these mends: 1910004360, and the three of [late-word](late-word.md).
The list of seeds in the marked test was cut to two, and put back. A second reader found the same five seeds and the same assertions as before, of which only 1955000179 fails at c11fecbb. The test stopped at the first seed that failed, and now judges all five.
For a while the checker counted a wait only from when a fault's own packets had left the worker. That was taken back. Those packets do wait for over 250 ms, at a worker that may shed, so the old check was right.

A review of the rule of half the queue, and of measuring by arrival, found a bug in each. Both are mended.

- A link that was made while its switch read a backlog gave all of that for 30 ms of traffic: 78 times the truth.
- In a fault the switches' words ran out, and the worker forgot how much of the queue was its own. With faults that kept coming, little was shed, and packets waited for 6 s. See `so_is_one_whose_faults_keep_coming`.

Then 800 fresh overloaded seeds passed, half of them on rings. Of 150 with shared cores, from 1280000001987300000, ten delayed a packet too long, and were not traced. Before these changes 36 failed, three of them with a full store.
