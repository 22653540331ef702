# Busy tiers that should not shed, and the large faults

`scenarios/busy/` has seven tiers of 7 to 12 instances, with 0.8 to 2 Mpps of plain VXLAN and uneven traffic. The question was whether a worker that sheds there is really over its capacity, and whether a plan put it there.
**No plan was seen to overload its destination.** What was shed began before any operation, or at ad4df48b. Each cell below is one run with no trained profile, and gives the longest delay of a moved flow.

## As first written, on 32 cores of family 25

A plain packet costs a worker 1.9 to 2.7 µs there, so one carries about 400,000 a second. A thread of the runner carries about as many.

| scenario | ad4df48b | c7a89452 | why, for c7a89452 |
| --- | --- | --- | --- |
| `heavy-flows` | invalid, 8,793 shed | invalid, 33,679 shed | The busiest flow had about 150,000 packets a second, beside others of 100,000. Shedding began 0.4 s in, before the first scale, and ended as that began. One thread of the runner fell seconds behind. |
| `far-log` | 1,331 ms, 3,787 shed | 64 ms | The delays were of one next hop, and of all switches and workers, so they were the runner's. |
| `hot-worker` | 812 ms, 932,527 shed | 118 ms, 301,295 shed | One flow took 84% of a worker, which is a true overload. The autoscaler acted three times. |
| `late-switches` | 266 ms | 36 ms | Its only fault was the scenario's, which did not expect its first scale to be replaced. |
| `dying-leaders` | 1,538 ms, 20,397 shed | 104 ms | The delays were of one switch, while there was no leader. That run retransmitted 86,000 packets. **This is not explained.** The guess is that the busiest flow was being forwarded, and its retransmits filled its switch. |
| `lossy-pair` | pass, 35 ms | pass, 8 ms | |
| `bad-evening` | invalid | invalid | The runner again. |

The heaviest flows of `heavy-flows`, `far-log`, `hot-worker` and `bad-evening` were then made lighter, so that the runner can offer them and no worker is full. No limit changed, and `dying-leaders` is as it was, so its 104 ms stands as a failure.

| scenario | at first: `pps`, `flow_zipf`, heavy flows | now |
| --- | --- | --- |
| `heavy-flows` | 1,200,000, 1.1, 4 of 100,000 | 1,000,000, 0.9, 6 of 60,000 |
| `far-log` | 1,400,000, 1.0, 2 of 50,000 | 1,400,000, 0.9, 2 of 50,000 |
| `hot-worker` | 1,000,000, 1.2, none | 800,000, 1.05, none, with `target_busy` at 0.45 |
| `bad-evening` | 1,300,000, 1.1, 3 of 80,000 | 1,300,000, 0.9, 4 of 60,000 |

## As they are now, on 32 cores of family 26

| scenario | result |
| --- | --- |
| `heavy-flows` | pass, 4 ms |
| `far-log` | pass, 5 ms |
| `hot-worker` | pass, 3 ms. A second after the busy flows changed, the autoscaler relieved a worker that was 51% full, where the mean was 25%. The scenario does not demand that. |
| `dying-leaders` | pass, 9 ms |
| `bad-evening` | pass, 8 ms |

`lossy-pair` and `late-switches` were not run again, and none ran with `--fabric udp`.

## The rest of `make large-faults`

One run each on rings, on family 26, with c7a89452 and the cheaper reroutes. The first six ran two at a time, on 16 cores each. The three of `rescue` were not among them.

| scenario | result |
| --- | --- |
| `control-faults` | pass, 10 ms |
| `owner-faults` | pass, 32 ms |
| `switch-churn` | pass, 2 ms |
| `buffer-blowup` | pass, 31 ms |
| `eighth-leader-killed` | pass, 5 ms |
| `eighth-log-frozen` | pass, 22 ms |
| `harborline-killed` | **fail,** 67 ms, with no packet lost or wrong |
| the same, with [the fix for spills](../bugs/failover-spills-rings.md) and larger moves | **fail,** 71 ms, likewise |

Both failures came 2.3 to 2.4 s after the instance was killed. In the second, every packet's delay rose three times within 250 ms. That fits the fence and the naming of successors, at each of which 200 switches write their
tables at once, and the successors' announcements, for each of which a switch looks through all that it has stored for the dead worker. They have since been [traced, and the writes spread](../decisions/staggered-fence.md).
