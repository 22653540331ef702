# A large tier moves its slots in rounds

**The leader of a large tier plans and grants about seven moves every 50 ms, and each is copied at one stretch.** That halved the processor time of
Harborline's copies, and cut the messages to its switches by three fifths. A scale still takes about three and a half cores for two seconds, and the aim was one. [The moves have since become larger](cheaper-scales.md).

Unless it says otherwise, a run here is `harborline` cut to 9 s, with scales at 1.5 and 5.5 s, on 32 virtual cores of an EPYC of family 26, without a trained
profile. The same build's cost varied by 15% from one minute to the next, and most rows are single runs. So counts are firm, and delays are not.

## The problem

A full run at 1ebdd369 settled in 13 and 9.5 s, charged 11 and 10 s of processor time to its copies, and aborted 148 moves. That was 2.4 µs a flow, so
the first guess was that the copy was slow. Minutes later the same build, on a quicker host, settled in 3.3 s with 4.2 s and no abort. Its profile showed that
**the records were under a third of the cost.** The rest was messages, the turns that they wake, and work that is done twice.

| in a scale, beyond the same tier at rest | cores, for 2.9 s |
| --- | --- |
| switches: 40,000 messages with flips and 13,000 with the table's changes | about 0.8 |
| workers: records, their pages, TLS and TCP | 0.7 |
| workers: more and smaller turns, forwarding, the table's changes | about 1 |
| the leader | 0.4 |
| the runner | 0.4 |

All 144 moves that the workers allowed began at once. On a full host each then got 2% of its workers, lasted for seconds, and went stale while it was copied.

## The roofline

| for each flow, ns | the least, estimated | before, roughly, by the profile |
| --- | --- | --- |
| export, and the ten copies on its way, most of them within the cache | 35 | 35 |
| AES-GCM and the digest, at both ends | 30 | 30 |
| TCP on the loopback, with its wake-ups | 40 | about 100 |
| import: two hashes, the index, the port and the counts | 60 | 145 |
| fresh pages, which cost 3.6 µs each in this virtual machine | 65 | 100 |
| in all | 230 | about 410 |

So 4.6 million flows need 1.1 s. Each of 200 switches must also change 6,300 routes, which is 0.4 s at one cache miss or two each, and 280 flips must
reach them. That makes about 2 core-seconds, or one core for the two seconds. We are at 7.

## What each step gained

| | settled, s | `cpu_s` | messages to switches | pause p50, p99, ms |
| --- | --- | --- | --- | --- |
| without ticks: as before | 2.8, 2.3 | 4.2, 4.5 | 114,000 | 6.2, 20 |
| rounds, shared flips, and parts of 1,536 records | 4.1, 3.9 | 3.6, 4.3 | 74,000 | 7.2, 24 |
| **and a worker may save up 4 ms of its share** | 2.1, 2.5 | 2.1, 2.7 | 44,000 | 4.7, 12 |
| with ticks of 8 ms, on a host that was 12% slower than in the next row | 2.4, 2.1 | 2.5, 2.6 | 47,000 | 9.6, 19 |
| **and a hold begins just after its worker's read** (two runs) | 2.0 to 2.2 | 2.1 to 2.2 | 39,000 | 7.4 to 8.0, 13 |
| **and a round waits for the last one** | 2.2, 2.1 | 2.0, 2.2 | 39,000 | 7.3, 12.5 |

The first three rows shared 20 s of stolen time with a fourth run, which had parts of 4,096 records. It collapsed, on a host that was a quarter slower just then, and says nothing.
The second, third and fourth rows failed, on delays of 90, 61 and 83 ms. The others passed, and the last two delayed no moved packet by over 39 ms.
A fixed share of 5% in place of the one that follows the wait for a core was no better (3.0 s and 108 ms, on the slower host), and is left out.

One reused buffer for frames, and prefetching the records that a later pass changes, came in after the third row. Neither was measured alone.

One full run at dd461fd0, which also has cheaper packets, passed with 1.7 s stolen. Its scales settled in 2.3 and 2.0 s, with a `cpu_s` of 1.8 each and no abort. The longest pause was 15 ms, and the
longest delay of a moved flow 30. The cores that a scale adds were last profiled with the build of the fifth row.

## The pause

With ticks of 8 ms, over 619 holds:

| the wait | p50, ms | p99, ms |
| --- | --- | --- |
| for the confirmation, which is two waits for a core and about 340 records | 2.1 | 5.7 |
| for the pings, and so the whole hold | 6.7 | 11.9 |

The ping decides. It passes the runner, which sends just before the switches' turn, and then a switch, which reads once a tick. So a hold ends a millisecond or two after a turn of the switches,
whenever it began. What matters is which turn. Of holds that began in the last millisecond of a tick, most missed the next one and took 9.5 ms, where those of a millisecond earlier took 4.8.
Those that began between the switches' turn and the worker's own held a whole tick's packets, which were already in the rings. A hold that begins just after the worker's read holds no packet until the
switches' next turn, and as a rule ends in that one.

Taking the ping out of the pause was weighed again and not built. The destination would then hold the same packets for the same answer.

## When the host has no time to spare

On family 25, with the rounds fixed at 50 ms, the tier had about one core to spare at rest. Full runs, alternately, with 1 to 4 s stolen each. All six failed.

| | Mpps | settled, s | aborts a scale | `cpu_s` | longest delay, s |
| --- | --- | --- | --- | --- | --- |
| dddd47ce | 21.7, 21.2, 23.9 | 12.4 to 13.3 | 82 to 134 | 9.7 to 13.4 | 6.0, 7.3, 5.5 |
| with rounds | 20.6, 24.5, 24.0 | 9.6 to 13.1 | 7 to 61 | 5.3 to 7.8 | 7.3, 1.5, 2.1 |

The leader went on planning while the workers rested, so moves piled up again, and took up to 2.6 s each. Now a round waits for the steps of the last, for up to 200 ms.
On 22 cores of family 26, which cannot carry 64 instances at all, that cut a scale's `cpu_s` from 3.5 and 3.8 to 2.7 and 3.0. In the first pair, nine moves in ten were copied within 170 ms, against 1,900.
The delays were seconds in both.

Then twelve runs of one scale on family 25, at dcfef00f, in shuffled order. **All failed,** and the host's speed decided more than any variant did. Each cell has the nanoseconds of a packet in all, the seconds
stolen, the p99 and the longest delay of a moved flow in ms, and the seconds to settle. A scale that shows 12.1 s had not ended.

| variant | first | second | third | messages to switches |
| --- | --- | --- | --- | --- |
| rounds of 50 ms | 1,008; 0.6; 34, 86; 3.2 | 1,144; 4; 162, 554; 9.3 | 1,175; 11; 434, 847; 12.1 | 33,000 to 67,000 |
| a round waits for the last | 1,112; 3.5; 53, 179; 8.0 | 1,153; 3.3; 71, 264; 10.2 | 1,165; 11; 205, 445; 12.8 | 53,000 to 68,000 |
| and waits four times as long as that was late | 1,002; 0.6; 24, 69; 5.3 | 1,160; 5; 287, 553; 13.4 | 1,169; 11; 639, 1,241; 12.1 | 31,000 to 66,000 |
| **a round waits, and the table's flips are broadcast four times less often** | 1,048; 1.5; 28, 63; 5.5 | 1,087; 2.5; 56, 149; 6.5 | 1,185; 13; 672, 1,147; 12.1 | 26,000 to 34,000 |

At like costs, waiting about halved the delay. The longer wait showed no clear gain, and is left out. Rarer broadcasts took about 4% off the switches' cost, taken against the runner's in the same run.
In that run all changes waited while moves were open. In the code only flips do.

A plan has no rounds if a source is over 90% busy by its own processor time. That is an overloaded worker, which waiting does not help. On a full shared host workers are about 15% busy.

## A plan's order

While reading the planner we found that it could overload a destination on the way to an even end. Three workers are 56% busy, one of them with a single slot, and that one is drained.
The heavy slot moved first, and took its destination to 105% until the light slots had left. A move now waits for a destination that has slots to give away, unless nothing else is moving.
That has a race, and was not tried on real processes.

## Not built

- **Handing over a slot's pages whole.** It would save the import, which is a twentieth of what a scale costs. Bad bytes must still be refused, and checking an index against its records costs about as much as building it.
  It would also tie the format to the table's layout, and cannot help between hosts.
- **Fewer, larger rounds.** Messages would fall in proportion, but fourteen copies at once take seven cores for two ticks.

## What stands in the way

With ticks, a scale adds 1.7 cores to the workers, 1.3 to the switches and 0.4 each to the runner and the control plane. No function has a tenth of that. A switch gets about 75 messages in a scale and
spends 175 µs on each, because its cache is cold whenever it wakes. A destination reads four times a tick while packets are forwarded to it, which is a third of the time. Each scale forwards 320,000
packets, since a flip takes 27 ms to reach a switch, and up to 20 ms of that is the scenario's own lag.
