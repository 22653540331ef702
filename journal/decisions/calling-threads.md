# Tracing the spikes, and one queue for a host's cores

## The problem

On family 25, `harborline` delayed a few packets by 58 to 73 ms, though nine cores were idle on average. The goal is 50 ms, in five runs of five. **That goal is still missed.**

## The evidence

`tools/spikes` runs a scenario under the kernel's tracer. A temporary log of every turn, with its time on a core, then let us follow single late packets through runner, switch and worker.
That log was taken on family 26, where 33 Mpps stood in for a slower host.

| cause | how it showed | cure |
| --- | --- | --- |
| A thread lost its core in the middle of a turn. | Most of the 14 worst packets met a turn of 4 to 10 ms that had 1 to 3 ms of work. In 35 ms of another trace, etcd made 71 of 168 interruptions, and the scheduler's own moves and thread 57. The thread then queued behind the others on its core, and the scheduler took it to be running. | calls, below |
| The runner missed the switches' turn. | It read the workers' burst before it sent, and its shards handed packets to each other just as they sent. A miss costs a tick. | It now offers 1.6 ms before the tick and sends 1 ms before it, and reading makes way for both. |
| All 200 switches wrote their tables at once, a second after a scale. | They kept one switch off its core for 21 ms, in a spike of 71 ms. | They now write one after another. |
| Another program of high priority took a core for 20 to 30 ms each second. | A switch that its socket woke there waited 17 ms, since the scheduler knew only of its timer. | While it awaits calls, no thread is due more than a tick ahead. |
| The host is full during a scale. | With 6.5, 5 and 2.7 cores idle on average, three variants had 53, 68 and 108 ms. | none |

No spike was traced to huge pages, a table's growth or a sweep. Few were traced on family 25, because the tracer's load and stolen time swamped three of its four traces.

## The roofline

With a tick of 8 ms, a packet waits up to a tick for the runner and the switch, and nearly another for the three stages' work. That is about 17 ms at worst, and each missed turn adds 8.
A turn's fixed cost is about 55 µs in a switch and 175 µs in a worker on family 26, from comparing ticks of 4 and 8 ms in one trace.

## Calls

While the host has a tick, a thread sleeps on an `eventfd`, and the scheduler's thread on a free core wakes the one whose turn is earliest. So a core has one packet thread at a time, and the host has one queue.
A thread wakes by itself 8 ms late if no call comes. After two such waits it uses its own timer for up to a quarter of a second.

These are all the runs of one comparison at 48a95420, in turn, on family 25. Each is a 10-second evening with both scales and a stale profile, and had 0.6 to 3.6 s stolen.

| | ns a packet | cores idle | moved p99, ms | longest, ms | seconds to settle | verdicts |
| --- | --- | --- | --- | --- | --- | --- |
| a timer each | 1,104, 1,101, 1,051 | 2.4, 2.6, 3.9 | 43, 52, 31 | 110, 134, 86 | 2.7 to over 5 | all fail |
| **calls** | 1,080, 1,045, 1,033 | 2.7, 3.7, 4.0 | 27, 26, 26 | 65, 57, 58 | 2.9 to over 5 | fail, pass, pass |
| calls, and copies go by half the wait for a core | 1,068, 1,071 | 3.2, 3.0 | 41, 36 | 95, 69 | 2.4 to 2.8 | both fail |

The first run with calls failed because its second scale replaced the first. The work of calling is the scheduler's, so it is in no packet's cost. It does count against the idle cores.
The last row shows that on such a host a scale can settle in 3 s or keep its delay low, and not both.

## What else was tried

Each figure is one or a few 10-second runs on family 25, whose speed drifted by 15% between runs. Commit 2e40df4a has the switches and the log of turns.

| change, without calls unless it says so | result | kept? |
| --- | --- | --- |
| The runner's new order | The quiet p99 fell from 27 to 21 ms, and the longest at rest from 68 to 32. Scales did not improve. | yes |
| Workers a quarter of a tick after the switches, and not three eighths | The quiet median fell by about 2 ms. With calls and the runner's order it was 12.0 to 12.6 ms, against 13.1 on a slower host. | no: it changes simulated seeds, which were not run. It is b01deb9a. |
| Workers read two or four times a tick | With four, the quiet p99 was 17 ms and the longest 31. It cost 20 to 70 ns, and scales took longer. | no |
| The runner sends once a tick | 57 ms against 58 | no |
| A tick of 6 ms | 156 ms | no |
| Ticks of 10, 12 and 16 ms | 850 to 975, 875 to 945 and 810 ns, against 940. The longest delays were 43 and 100, 56 to 67, and 65 ms, against 58. | no |
| `GOMAXPROCS=2` for etcd, with calls | No gain showed, with 10 to 20 s stolen. | no |

We had guessed that cores stood still for the hypervisor or for huge pages. Nearly all such gaps in the trace of family 26 came once a second, and the one that we followed was the other program, whose samples the tracer does not see.

## The full evening

All on family 25, with a stale profile. These hosts needed 990 to 1,170 ns a packet, where the earlier comparison's needed 870 to 970. The old build was not run beside them, so a part of that may be the profile or the code.

| build | scenario | stolen, s | longest delay of a moved flow, ms | verdicts |
| --- | --- | --- | --- | --- |
| 480baacd | `harborline` | 40, 31, 8.5, 6.6 | 708, 163, 81, 107 | all fail |
| 480baacd | `harborline-half` | 19 | 53 | pass |
| 480baacd | `harborline-udp` | 15 | 43 | pass |
| b01deb9a | `harborline` | 37, 8.8, 3.7, 1.0, 0.9 | 549, 404, 124, 89, 60 | only the last passes. The first shed 313 packets. |
| b01deb9a | `harborline-half` | 39 | 109 | fail |
| 48a95420 | `eighth` | 0.2 | 4 | pass, with a quiet p99 of 2.0 ms and 223 bytes a flow |

`harborline`'s scales took 3.5 to 14 s to settle in these runs.

## What stands in the way

- At over 1,000 ns a packet the host is full during a scale, in any order of turns. The profile is flat, and no cheaper packet was found.
- A thread that a message wakes does not wait for a call, and the scheduler does not see it until its next turn is due. The multiplexer's threads keep their timers.
- `eighth` is over 200 bytes a flow. A worker takes a huge page once a quarter of one has overflowed, and waiting for three quarters may save 5 bytes. That is reasoned, and was not tried.
- The tick's growth at the start of a scale was not studied, `harborline-50` was not run, and calls were not run on family 26 or with faults.
