# A switch that is short of time sheds early

## The problem
[A shared host stayed collapsed](../bugs/stays-collapsed.md) after a burst, and [an overloaded worker swamped its switches](../bugs/shedding-swamps-switches.md).

A profile of 2c715550 in that state, with 25 switches and three workers on two cores, gave the switches 71% of the cores and the workers 8%. No one step was to blame.
A waiting packet was hashed twice, copied into fresh pages, ranked by up to six lookups, given a deadline, counted in two trees, and copied once more for a test rig that the program does not have. Reading it from the socket was a twentieth of all that.

The deadlines did not end it either. They take 50 ms in the socket, or 50 ms without an acknowledgement, for a stall, and on a full host both happen all the time.

## The design
[The design page](../../docs/design/load.md#a-switch-that-is-short-of-time) has the rules. The windows and the deadlines are as they were, and a switch with time to spare never leaves them.

- **No standing queue.** If every delivered packet went through a queue, the host would carry less while it shed than before, and a load between the two rates would keep it there.
- **The same ranking.** The rules for a queue are applied to a sample of the arrivals, and the few distinct ranks are remembered. A packet may join a queue of `window * h / (1 - h)`, where `h` is the share of the traffic that should be shed before it.
- **The worker is told of a full queue,** so its windows, the plans and the autoscaler work as before.

## What was tried
All runs are single, on a machine whose other work changed the tier's capacity by up to a factor of two from one run to the next.

| option | result |
| --- | --- |
| Shed whatever has lain in the socket for 50 ms, before it is hashed, and whatever finds a window full | It mended eight switches on cores of their own. But it shed all senders alike, and a shared host delivered 0.4 to 0.9 of 3.5 Mpps after a burst, since its switches did keep up, at the workers' expense. |
| The same, with the switches at a niceness of 10, 14 and 19 | 2.5 to 3.0, 2.3 to 3.0 and 2.0 to 2.5 Mpps, and seconds late. It would also act on a full host that is not overloaded, so it was not kept. |
| Shed early, but only within 100 ms of a word from the worker | It held at one and a half times the capacity, and collapsed at three times. A starved worker comes to a link less often than that. |
| The same through 750 ms of silence, but with silence counted as a stall until it has begun | It recovered, but took 2 s to begin after a steep step, and once had not begun after 3 s. |
| **The same, and the silence of a worker that was behind is no stall** | It recovers within about a second. |
| Go on for as long as anything is shed | With no queue, a short delay sheds a few packets. In a test that kept a link at 1% loss for ever, at a load that it could carry. |
| A sample of 256 packets for each link every 50 ms | It took 3% of the host with 25 switches. With 200 it would have counted every packet. |
| Skip the ranking while all senders are alike | They seldom are: a protocol that has most of the traffic counts as heavier than one that has none. |

To shed before the hash would save about a quarter more. It was left out, since it cannot tell an overloaded worker's packets from the others.

## What comes out
Each rate was offered for two seconds, in this order, as 64-byte packets in edge bundles, by rings. The rates are of the second second, and the delays are the longest of both.
These are single runs of an optimised build with no link-time or profile-guided optimisation, on a machine with about twice as many runnable threads as cores. They show a shape, and are no benchmark.

**Separate cores:** eight switches on two cores, and one worker on a third. The sender could offer no more than 9 Mpps.

| offered, Mpps | 2.0 | 4.0 | 6.0 | 6.9 | 8.1 | 7.7 | 6.0 | 4.0 | 1.9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| came out, Mpps | 2.0 | 3.4 | 3.7 | 3.3 | 4.8 | 5.8 | 3.9 | 3.8 | 1.9 |
| longest delay, ms | 9 | 156 | 136 | 43 | 48 | 52 | 155 | 129 | 107 |

**Shared cores:** 25 switches and three workers on two cores, with the scheduler. The tier carried only about 2 Mpps at the time. The checker's socket overflowed, and lost 9% of what came out.

| offered, Mpps | 2.0 | 4.0 | 6.0 | 8.0 | 12.0 | 8.0 | 6.0 | 4.0 | 2.0 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| came out, Mpps | 1.6 | 1.6 | 0.9 | 1.3 | 0.7 | 1.4 | 2.3 | 1.8 | 1.8 |
| longest delay, ms | 391 | 460 | 604 | 498 | 403 | 404 | 328 | 353 | 182 |

**A burst on shared cores,** in the same tier. The two runs were at different times. In the first the scheduler had a session of its own, and took a sixth of the cores. The second was of a build that lacked the rule that a few shed packets prolong nothing.

| | before, Mpps | burst | came out in it | came out afterwards |
| --- | --- | --- | --- | --- |
| 2c715550 | 4.0 | 9.5 for 2 s | 0.3 to 0.5, 12 s late | 0.3, for all of the next 6 s |
| with early shedding | 3.5 | 8.6 for 3 s | 0.3 to 0.8, up to 3 s late | 3.3 in the first second, and all 3.5 in the next, within 84 ms |

So the collapse no longer outlasts its cause. But the aim of nine tenths of the capacity within 250 ms, at three times that capacity, is **missed on shared cores**.
Links by UDP, 200 switches, and a scale during the overload were not measured.

## What it costs
- **Packets are shed that have not waited 50 ms,** which D39 rules out. That happens only on a switch that is short of time, and only once the link's packets are overdue.
- A worker that stalls or dies while it is behind, on such a host, has its packets shed for up to 750 ms, where they used to be kept.
- The ranking goes by a smaller and older sample than a queue's. A new heavy sender counts as light for 100 ms or more, and senders with under 3% of a link's traffic count as alike.
- An ordinary packet costs nothing more. A batch costs one more comparison for each link, and a turn three for each busy link and a few for itself.
