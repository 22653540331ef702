+++
status = "open"
severity = "low"
breaks = ["D41", "P119"]
harm = "lost packets"
summary = "When an instance of a very busy tier dies, other flows can wait for a tenth of a second, and many of their packets can be shed."
when = "An instance dies while one switch sends it about a million packets a second."
effect = "As the successors are named, other instances' packets wait up to about 90 ms."
remedy = "Spread the traffic over more switches."
+++

# death-stalls-switches: an instance's death stopped every switch

## How it showed
An independent test killed one of three instances at 6 Mpps, on cores that were 30% busy. As the successors were named, nothing left the tier for 0.3 s, and the other instances' flows lost over a million packets.

## Cause
A switch keeps the dead worker's packets for the 2.2 s of a failover, which is millions. It numbered them all in the turn that brought the fence, and looked through them all again as each successor spoke.

## Fix
They are no longer numbered. When a successor speaks, the switch looks only at the end of the queue, which is what came since that successor began, and moves what is owed as it would in a move.
The rest stays where it is, and each turn drops 4,096 of it. Packets that are discarded together are also counted together.

With one switch at 3 Mpps and three instances, in one run each on a busy host:

| | other flows' packets lost | their longest delay |
| --- | --- | --- |
| 2c715550 | 716,372 | 532 ms |
| with the fix | 0 | 91 ms |

In a later run at 4 Mpps, on a machine with over twice as many runnable threads as cores, the delay was 139 ms, and the switch shed 4,610 packets. Whose those were was not traced.

## The packets that had been numbered
A profile at 2.4 Mpps traced most of the remaining delay. The switch stood still for 75 ms, mostly over the packets that it had numbered before the worker fell silent, which it looked through once for each successor.
It then gave a third of its time to dropping the rest, since a switch that is behind takes many short turns and each dropped 4,096. Now the numbered packets stay and are dropped like the waiting ones, and no more than 4,096 go in a millisecond.

These runs had one switch and three instances, which shared four cores with the traffic. None shed or lost a packet of a live flow. The builds also differ by other changes to the packet path.

| build | other flows' delay in each run: p99, longest, ms |
| --- | --- |
| 2421a3bb | 99, 145; 189, 279; 167, 243; 85, 132 |
| with this change | 21, 62; 28, 78 |

**What is left.** In the last of those runs no turn of the switch was long, but all four cores were full for a tenth of a second as the successors began, and the traffic was itself 66 ms late. It has not run with cores to spare.
A switch that hears of a successor before its table has the fence still drops the whole queue at once.

## Cost
After a long queue, each successor is told that all its new slots may have lost a packet just before it began, since nobody has looked which did.
An owed packet now waits for the successor's window like any other, so an overloaded successor may shed it.

## A fix that is not merged
Commit 1855e7c2 mends this but for a wait of up to 91 ms, by single runs on six cores. It has not passed the simulator's seeds or the main job. It also has a switch that is behind shed all senders alike, which changes D39.

## At 2f946ca2
The first test's scenes ran once more, on eight cores. No switch stood still, but 98,246 of 36 million packets of flows that lived on were shed. On shared cores 7.7 million were, and the tier was back to normal 17 s after the death. That is not traced.

## Tests
`no_turn_drops_more_than_a_small_part_of_it_and_the_successors_get_what_they_are_owed` and `nor_of_the_packets_that_a_large_window_had_let_it_number` in `crates/protocol/tests/rules/abandoned.rs` pass.
`a_switch_that_hears_of_the_successors_before_the_fence_spreads_its_drops_out_too` is expected to fail.
