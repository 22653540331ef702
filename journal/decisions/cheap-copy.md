# A cheaper copy

**The problem.** Harborline's rescale moves 4.5 million flows, and cost its instances 2.5 to 4 core-seconds, on cores that packets
need. A bare copy through AES-GCM and TCP, with an index at the far end, takes 0.5 to 0.7. Records already went as they lie. In a profile
the largest part was the import: two searches and an insert for each record, which hashed it three times and copied it more often. And each
hand-over had all 200 cursors of every slot, inside the pause.

Figures are from single runs on a machine that was being used for other things, so only large differences mean anything. A *slice* is an
eighth of `harborline-half`, with 25 switches on 8 cores. Multiply its `cpu_s` by eight.

## What is in the code

| | before | after |
| --- | --- | --- |
| a record is checked where it lies in the patch, and searched for once under each hash (`a63931b`) | 92 ns to import | 57 to 61, with the page faults |
| cursors are copied ahead, and a patch has only those that changed (`3f56094`) | all, in every hand-over | those of the last round trip |
| both, as a slice's `cpu_s` | 0.14, 0.15 | 0.10, 0.12 |
| an index has as many buckets as fit its pages | 79.9 bytes a flow | 74.4 |

The first and last rows are from the `cost` example. The fuller index did not slow a packet: 43 to 63 ns against 45 to 63, in six alternate runs.
A connection also makes room for a whole read at once, so that doubling never takes its buffer to the size that the allocator maps afresh. That was not measured alone.

Cursors of fixed width were only reasoned about. They save the encoding, but make the hand-over larger, and on a real network that costs round trips.

## What was tried, and at first left out

With the cheaper import, `harborline-5mpps` settled in 0.65 s while 17 cores had nothing to do. We take the limit to be commits: one pair of workers makes up to seven
moves in a row. Larger moves help with that, but at a small share of a core they are copied more slowly than they change, unless the destination installs its oldest move first.

So we had a destination keep parts waiting, and install one in a turn and none ahead of a hand-over; and a source free one slot in a turn.

| with that, and | run | `cpu_s` | settled, s | pause p99, ms |
| --- | --- | --- | --- | --- |
| parts of 1,024 records, moves of 8,000 flows | `harborline-5mpps` | 0.73, 0.78 | 0.66, 0.64 | 2.8; failed on a delay of 151 ms, as a profiler started |
| parts of 1,024, moves of 32,000 | the same | 1.06, 1.26 | 1.03, 0.42 | 41; failed, with the runner 1.8 s late |
| the same again | the same | 0.93, 1.14 | 2.15, 1.28 | 31; invalid, with the runner 1.5 s late |
| parts of 512, moves of 24,000, oldest first | `eighth` | 0.14, 0.05, 0.13 | 0.18, 0.10, 0.15 | 0.58 |

We did not find why the runner was late. In one of the two it began before any move. The change is left out because a race, in which an overloaded worker must
be relieved in 800 ms, and one seed, with a packet held up for 62 ms, failed with it. That race misses its limit on 4 other seeds of 12 without the change, and on 3 with it. The seed was not traced.

## Where an instance's bytes go

In `harborline-5mpps`, nine seconds old, a full instance had 22 to 24 MB in mapped blocks, nearly all records and indexes, 4 to 6 in the heap, and 1.7 to 3.3 in rings. An empty one had 7 to 9 in all.
That came to 131 bytes a flow. A ring keeps every page that a backlog has touched: in a tier that was far behind, one instance had 23 MB of them. `harborline-aged` was not run.

## Paced by the wait for a core

The change that was left out above is now in (`c98808d`). The race and the seeds pass with it, since [overload was reworked](overload.md).

A copy used to take half of the time that its *core* had left. But threads that share a core fill it at almost any load, so in a large tier it always got its floor. What tells a core that is short of time is how long a thread waits for its turn.
So the share is now half of the worker's own spare time, and falls to the floor as that wait grows. These are 9 s runs of `harborline-half` on one machine, in turn, four each, with the host stealing a little:

| the floor is reached at a wait of | p99 of moved flows, ms | pause p99, ms | settled, s |
| --- | --- | --- | --- |
| 4 ms (`c98808d`) | 21 to 32 | 18 to 22 | 1.3 to 2.3 |
| 4 ms, with a slow start | 16 to 26 | 14 to 21 | 1.2 to 2.3 |
| **2 ms** (`04d2d65`) | 13 to 19 | 12 to 25 | 2.5 to 5.5 |

The delay and the pause count for more than the time to settle, so 2 ms ships. It is a close call, and it makes `harborline-udp`, whose waits are always long, take 7 s.

Moves of 24,000 flows against 8,000, one run each: `harborline-half` settled in 1.3 s against 1.8, and `eighth` in 0.27 against 0.32. Lifting the cap of a quarter then brought `eighth` to 0.17.

At the floor, large moves were aborted by the dozen. The destination rested with parts unconfirmed, and the leader lost patience. A catch-up that is out of time now hands over behind them (`e182096`).
