+++
status = "open"
severity = "medium"
breaks = ["B8"]
harm = "outage"
summary = "Simulated runs with overload and faults fail for about a dozen reasons: most drop or delay packets, and one had a failover ten seconds late."
when = "Workers are overloaded during or soon after moves or faults. About one simulated run in 450 shows it."
effect = "A packet is dropped for want of room, is shed in place of a heavier sender's, or takes over 250 ms. In one run a failover came ten seconds late. Several of the causes have not been traced."
remedy = "Grow the tier before it is overloaded."
+++

# overload-by-chance: the seeds that overload workers pass by the luck of their timing

## How it showed
At ffd0cd19 and after, a simulated move took 10 or 20 µs longer, and three seeds failed. With [a random stream for each link](../decisions/redrawn-seeds.md), others failed alike on the code of ad4df48b.
At 1ebdd369, 11 of 8,000 fresh seeds failed (from 1960000000 and 1961000000, half of them on rings).

## Cause
It was taken for one bug with three symptoms. Those 11 seeds and 8 of the old ones have about a dozen causes, and half of them are not in overload control.
Seeds marked * replay at c039e90d, those marked † at df9a86f1, and the rest at 1ebdd369.

| seeds | cause | state |
| --- | --- | --- |
| 1000001900000013*, 1961001380, 1000001961501755 | [stale-overload](stale-overload.md) | mended |
| 1900000259* | [reordered-releases](reordered-releases.md) | mended |
| 1000001900000237* | A worker emptied its ring of 2 KiB for a moment, and so said that it had time to spare. Nothing was shed, and the store filled. | partly mended |
| 1900000626†, 1000001960500809, 1000001961502453 | The checker counted the grace after an outage from the end of the faults, though a leader came only 1.4 s later. | checker corrected |
| 1961000310, 1000001960500357 | The run forgot a cut once the tier had drained, before the switch had heard from every worker again. | checker corrected |
| 1900000694†, 1910001291† | [stall-sheds](stall-sheds.md): a fault's backlog outlasts the time that the checker allows for recovery. | open; [the checker now excuses the first](../decisions/redrawn-seeds.md#a-stream-for-each-link) |
| 1000001900000591† | A next hop died just before a move, and the source had used its one retry on another. | mended |
| 1000001960500678 | A successor was cut off from the leader before the death. It served only when that cut ended, which the checker does not allow for. | open |
| 1961001306 | A switch was told to withdraw over an instance that had fallen silent, while the leader was cut off from the other switch. | open |
| 1000001961501669 | A failover came ten seconds late, after an outage. | not traced further |
| 1960000792, 1000001961500872 | Shedding was unfair by 21 and 14 packets. | not traced |
| 1000001900000694† | A store filled after a cut. | not traced |
| 4000001900000332, at f523e5e4 | A packet of a slot that had moved past a silent next hop took 511 ms. | not traced |
| 1900000411, at c375add7 | [stall-sheds](stall-sheds.md): a link still had 330 ms of a stall's allowance. A packet took 263 ms, with no move running. | open, and since redrawn |
| 1000001900000521, at e63d5bea with the [side queue](../decisions/side-queue.md) | A packet took 50.6 ms in a move that was released without its next hop's answer. | not traced further |
| 1000001900000274, at 4441cdff | Moving slots shed 172 packets more than their share. | not traced |

### At c4185edd
Of 4,000 fresh seeds, 2,000 from 1950000000 and the same on rings, **nine fail. Six of them fail at fa01eda0 too, where no other does.** The sample of 2,000 in `seeds.rs` passes.
So the rate may have risen between those commits, which brought the [side queue](../decisions/side-queue.md) among other changes. Three seeds are too few to tell that from chance. These seeds were not run at ad4df48b.
What follows is read from the runs' faults and moves. No packet was followed.

| seeds | at fa01eda0 | what happened | bug |
| --- | --- | --- | --- |
| 1950001547 | fails | A packet took 530 ms, in a move that was released with no answer from its next hop. | [late-answer](late-answer.md) |
| 1950001057, and on rings | fails | A store of 128 KiB filled for a worker that had crashed with the log, and was not fenced until 2 s after the faults had ended. The checker may excuse too little. | this one |
| 1950001557 | fails | A store of 128 KiB filled 2 s after both switches and most workers had crashed. | this one |
| 1950001888 | fails | A store of 128 KiB filled 0.16 s after a scale to one instance. | this one |
| 1000001950001973 | fails | Light senders lost 24 packets too many, 0.09 s after a move. | probably [rescale-sheds-light-senders](rescale-sheds-light-senders.md) |
| 1950000341 | passes | Light senders lost 86 packets too many, 0.16 s after a move. | probably the same |
| 1000001950001930 | passes | Light senders lost 11 packets too many, 0.8 s after a move. | this one |
| 1950001153 | passes | Moving slots shed 129 packets more than their share. | this one |

The last three fail 1.6 s or more after the last fault or failover, and after further scales, which would have merged any side queue. So they were probably only redrawn.

At 2c715550, five of 44,686 fresh seeds of all kinds shed, delayed or dropped packets, and were not traced: 1000001997000019, 1000001997000199, 11540250000093600206, 15420000001994402603 and 102000500094803844.

## Fix
A worker whose core is full while packets wait in a switch is now behind, though it runs out of packets. That leaves one whose ring is so small that it really idles for a twentieth of its time.
With a ring of 2 KiB, a latency of 500 µs, a store of 128 KiB and twice the load that it carries, a destination still let its store fill. Real rings have 512 KiB or more.

The two seeds in which a switch became unready were first put down to slots that passed through several workers between two requests for a lease. That guess was wrong for them, but a race showed that [the bug is real](hopping-slots.md).

A link's `taken_over` keeps the time of its oldest moved packet until the last has been processed. In 1900000694 that made the backlog look 1.6 s old when it was 0.5, and kept its grace too long. This is not mended, and would not have saved that seed.

So a change to a message's size or to a timer can still fail the samples of these seeds, if it redraws many of them.

## Tests
- `one_that_fills_its_core_while_packets_wait_in_a_switch_is_overloaded_though_it_runs_out` in `crates/protocol/src/overload/meter.rs`
- `nor_does_one_that_falls_mute_after_another_has` in `crates/sim/tests/races/overload.rs`
- `a_slot_that_has_moved_past_a_silent_next_hop_is_not_held_up` in `crates/sim/tests/open_seeds.rs`. It used to fail, and has since been redrawn.

No one seed goes on failing from one change to the next. `simulate seeds 4000 --from 1960000000` has shown it.
