# Where the time of Harborline's evening goes

`tools/where-time-goes target/release/ferry-lab scenarios/harborline.toml` prints the measured part of these tables. The scenario is at full size: 12 million flows at 25 Mpps, 200 switches, and a scale from 40 to 64 instances and back.
Every node is a process on one machine, so an instance stands for a machine here. That machine has 32 virtual AMD EPYC cores of family 26.

## The limits

With all 32 cores busy, this machine takes 17 ns to fetch and write a random cache line, 0.85 ns for six independent instructions, and 1.1 µs for a 9 KB datagram sent in a group of seven. A timed sleep costs 23 µs. These are measured, and the counts below are estimates from the code.

| what | how it is counted | limit |
| --- | --- | --- |
| A packet | Its flow's bucket and record in the worker, the runner's record of the flow when it is sent and when it is checked, and its slot's cursors in the switch and the worker are six random lines, or 100 ns. About 1,000 instructions take 140 ns. Two trips through the kernel in bundles of 120 take 20 ns. Opening and closing flows adds a third. | 350 ns, or 9 cores at 25 Mpps |
| A scale | 4.5 million records of 63 bytes are read, encrypted, copied twice by the kernel, decrypted, stored and indexed, at about 150 ns each, which is 0.7 s of processor time. The goal leaves it one core. All the idle cores together would take 0.04 s, and three entries in the log 0.02 s more. | 0.7 s on one core |
| A packet's delay | It waits half a turn on average in each of runner, switch and worker, and a whole one at worst. 280 threads that wake every 2 ms spend 3.2 cores on waking, which is about the most that is worth paying. | 3 ms typical, and 6 at worst |
| A moved packet's delay | The same, with a pause of one round trip to the next hop and one to the destination. | about 10 ms |

## At 1ebdd369, before any work on speed

One run, with seed 689657984 and no profile-guided optimization. The hypervisor took 5 s of the cores' time, and the sampling adds some load. The run was invalid: it delivered 24.4 Mpps and shed 50,342 packets.

| | measured | limit |
| --- | --- | --- |
| ns a packet in instance, switch and runner | 472 + 266 + 290 = 1,028 | 350 |
| seconds to scale to 64, and their copies' processor time | 6.2, and 5.6 | 0.7 |
| seconds to scale to 40, and their copies' processor time | 10.7, and 8.6 | 0.7 |
| a quiet packet's delay, typical and slowest 1%, ms | 5.0 and 672 | 3 and 6 |
| a moved packet's delay, typical, slowest 1% and longest, ms | 40, 1,359 and 1,553 | 10 |
| a slot's pause, typical and slowest 1%, ms | 14 and 40 | 4 |

| seconds after the command, of 64 instances | to 64: half | 90% | last | to 40: half | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| its last move was planned | 4.26 | 5.23 | 5.87 | 6.54 | 7.84 | 8.18 |
| its last pre-copy was done | 4.40 | 5.55 | 6.08 | 7.96 | 9.27 | 10.47 |
| its last flip was logged | 4.48 | 5.58 | 6.09 | 8.05 | 9.35 | 10.60 |

| packet threads, up to the 90% | cores | computing | in sockets | elsewhere in the kernel | on disk | waiting for a core | asleep |
| --- | --- | --- | --- | --- | --- | --- | --- |
| instances, at rest | 11.0 | 12.9% | 2.1% | 2.1% | 0 | 47.8% | 35.0% |
| instances, scale to 64 | 12.7 | 15.6% | 3.1% | 1.1% | 0 | 79.7% | 0.5% |
| instances, scale to 40 | 12.6 | 15.7% | 3.0% | 1.0% | 0 | 75.8% | 4.5% |
| switches, at rest | 9.8 | 2.7% | 0.5% | 1.7% | 0 | 95.1% | 0 |
| switches, scale to 64 | 8.3 | 3.0% | 0.5% | 0.6% | 0 | 95.9% | 0 |
| switches, scale to 40 | 8.0 | 2.8% | 0.6% | 0.6% | 0 | 96.0% | 0 |
| runner, at rest | 6.8 | 22.2% | 5.0% | 2.3% | 0 | 70.6% | 0 |
| runner, scale to 64 | 6.0 | 20.3% | 5.0% | 0.6% | 0 | 74.0% | 0 |
| runner, scale to 40 | 6.1 | 20.9% | 4.8% | 0.7% | 0 | 72.9% | 0.7% |

The threads poll, so an idle one counts as waiting for a core. The runner's rows have its 23 busiest threads.

**Why the last were last.** The tail is 0.5 and 1.3 s, about a tenth of each scale. Of the last three instances in each, two had more work: they gave or took about 200,000 flows, where the median was 125,000. The third was the other party to such an instance's last move.
In the scale to 40, each of the three also had one to three moves aborted, where the median was a half.

**What follows.** The machine is busy, and the tail is small. The 28 cores that packet threads may use are full at rest, so the work that a scale adds builds a queue of over a second, and its copies get little time. So each party needs less to do: a cheaper packet in all three, a cheaper copy, and fewer turns.

## At f523e5e4, with a tick, rounds and cheaper packets

One run of `make build`'s program, with seed 856690406. It passed, and shed nothing. The hypervisor took 16 s during this run and the one at 35 Mpps below. The runner has 12 next hops here, where it had 16.

| | measured | limit |
| --- | --- | --- |
| ns a packet in instance, switch and runner | 336 + 184 + 193 = 713 | 350 |
| seconds to scale to 64, and their copies' processor time | 2.2, and 1.9 | 0.7 |
| seconds to scale to 40, and their copies' processor time | 2.0, and 2.1 | 0.7 |
| a quiet packet's delay, typical and slowest 1%, ms | 12 and 19 | 3 and 6 |
| a moved packet's delay, typical, slowest 1% and longest, ms | 11.5, 19 and 40 | 10 |
| a slot's pause, typical and slowest 1%, ms | 6.4 and 16 | 4 |

| seconds after the command, of 64 instances | to 64: half | 90% | last | to 40: half | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| its last move was planned | 1.97 | 2.07 | 2.13 | 1.82 | 1.87 | 1.87 |
| its last pre-copy was done | 2.02 | 2.13 | 2.18 | 1.87 | 1.92 | 1.92 |
| its last flip was logged | 2.04 | 2.14 | 2.19 | 1.90 | 1.94 | 1.94 |

| packet threads, up to the 90% | cores | computing | in sockets | elsewhere in the kernel | on disk | waiting for a core | asleep |
| --- | --- | --- | --- | --- | --- | --- | --- |
| instances, at rest | 7.2 | 9.1% | 1.5% | 0.7% | 0 | 6.5% | 82.3% |
| instances, scale to 64 | 10.0 | 12.3% | 2.2% | 1.1% | 0 | 14.1% | 70.2% |
| instances, scale to 40 | 10.8 | 13.1% | 2.6% | 1.1% | 0 | 16.1% | 67.1% |
| switches, at rest | 3.9 | 1.3% | 0.4% | 0.2% | 0 | 5.3% | 92.7% |
| switches, scale to 64 | 5.9 | 2.1% | 0.5% | 0.3% | 0 | 9.9% | 87.1% |
| switches, scale to 40 | 5.9 | 2.1% | 0.5% | 0.3% | 0 | 10.9% | 86.1% |
| runner, at rest | 4.3 | 29.5% | 5.9% | 0.8% | 0 | 2.3% | 61.5% |
| runner, scale to 64 | 4.9 | 33.1% | 7.0% | 0.8% | 0 | 7.8% | 51.3% |
| runner, scale to 40 | 5.3 | 35.3% | 7.3% | 1.3% | 0 | 10.2% | 46.0% |

A thread that is asleep waits for the next tick.

**Why the last were last.** The tail is 0.05 s at most. Four of the last six instances had more work, of 196,000 to 238,000 flows against a median of 120,000. The other two flipped in the same round as those.

**What follows.** The threads now mostly wait, so the next gains are in how they coordinate.

- A packet's delay is set by [the tick of 8 ms](../decisions/the-hosts-tick.md). Half of this machine is idle at rest, but a scale adds five to seven cores, and with a tick of 4 ms an earlier build then filled the host.
- A scale's length is set by [its rounds](../decisions/rounds.md), which spread that load. The copies are one of those cores. The rest goes to packet threads, and has not been split by cause.

## On family 25, before and after the shorter tick

One run of each build, with its own profile, on two machines. 2f946ca2 (seed 910308726) failed, with 19 s stolen. a3530806 (seed 172349186) passed, with 1 s. So the columns do not show a gain: [runs in turn](the-evening-with-a-shorter-tick.md) do that. The limits are those of family 26.

| | 2f946ca2 | a3530806 | limit |
| --- | --- | --- | --- |
| ns a packet in instance, switch and runner | 461 + 255 + 292 | 552 + 325 + 277 | 350 |
| seconds to scale to 64 and to 40 | 2.37, 5.30 | 6.49, 6.19 | 0.7 |
| their copies' processor time, s | 1.7, 2.9 | 2.3, 2.3 | 0.7 |
| a quiet packet's delay: typical, slowest 1%, longest, ms | 14.1, 35.8, 110 | 9.5, 17.9, 37.5 | 3, and 6 at most |
| a moved packet's | 15.6, 54.9, 147 | 11.0, 20.0, 40.8 | about 10 at most |
| a slot's pause | 10.7, 32.8, 36.8 | 8.5, 14.9, 15.8 | 4 |

| seconds, of 64 instances, at a3530806 | to 64: half | 90% | last | to 40: half | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| last move planned | 5.95 | 6.14 | 6.34 | 5.83 | 6.03 | 6.03 |
| last pre-copy done | 6.01 | 6.20 | 6.40 | 5.90 | 6.09 | 6.09 |
| last flip logged | 6.05 | 6.24 | 6.42 | 5.91 | 6.11 | 6.12 |

| packet threads at a3530806, up to the 90% | cores | computing | in sockets | elsewhere in the kernel | on disk | waiting for a core | asleep |
| --- | --- | --- | --- | --- | --- | --- | --- |
| instances, at rest | 13.4 | 18.2% | 1.9% | 0.9% | 0 | 5.8% | 73.2% |
| instances, scale to 64 | 13.8 | 18.5% | 2.1% | 0.9% | 0 | 3.9% | 74.6% |
| switches, at rest | 7.4 | 2.7% | 0.6% | 0.4% | 0 | 0.4% | 95.9% |
| switches, scale to 64 | 8.2 | 3.1% | 0.6% | 0.4% | 0 | 1.6% | 94.3% |
| runner, at rest | 6.8 | 44.9% | 10.0% | 1.5% | 0 | 1.2% | 42.3% |
| runner, scale to 64 | 7.1 | 46.4% | 10.9% | 1.7% | 0 | 2.2% | 38.7% |

**Why the last were last.** The tail is 0.18 s at most. In the scale to 64 the last three had 9 to 18 moves, where the median had five. In the scale to 40 two of them had a quarter more flows than the median.

**What stands in the way.** The cores are full: packet threads take 28 at rest and 29 in a scale. The median instance is in a move for under half a second of the six, since a scale is paced by the idle time that is left. So the next gain is a cheaper turn or a cheaper packet, and [neither has one large part](doubled-evening.md#what-stands-in-the-way).

## Beyond 25 Mpps, and on a host that is being stolen from

Each row is one run of f523e5e4. A run is 30 s on 32 cores, or 960 s of processor time.

| scenario | family | stolen, s | verdict | Mpps carried | ns a packet | longest delay of a moved flow |
| --- | --- | --- | --- | --- | --- | --- |
| `harborline` at 35 Mpps | 26 | under 16 | pass, with 12 cores idle | 35.0 | 537 | 38 ms, though 96 ms at rest |
| `harborline-50` | 26 | 7.4 | fail, with 2 cores idle | 50.0 | 569 | 895 ms |
| `harborline-50` | 25 | 391 | invalid | 15.1 | 1,758 | 29 s |
| the same at 40 Mpps | 25 | 351 | invalid | 10.6 | 2,459 | 26 s |
| the same at 30 Mpps | 25 | 622 | invalid | 4.9 | 4,742 | 32 s |
| `harborline-half` | 25 | 257 | fail | 12.5 | 1,632 | 765 ms |
| `harborline-udp` | 25 | 358 | invalid | 3.7 | 5,771 | 22 s |
| `harborline-killed` | 25 | 81 | invalid | 24.1 | 1,183 | 2.6 s |

The runs of family 25 were on one virtual machine whose hypervisor took a large part of its time, so they do not show the tier's own limit. They do show that a scale on such a host takes over 13 s.

## Beside ad4df48b

ad4df48b and f523e5e4 ran `harborline` and `eighth` in turn, five times each, after `make build`, on 32 cores of family 25 that ran nothing else.

| `harborline` | ad4df48b | f523e5e4 |
| --- | --- | --- |
| seed, less 1799560000 | 3784, 3921, 4058, 4197, 4336 | 3861, 3999, 4137, 4276, 4413 |
| stolen, s | 9.8, 3.0, 2.0, 0.7, 0.3 | 1.6, 0.8, 0.6, 0.5, 0.3 |
| verdict | all invalid | pass, pass, pass, fail, fail |
| Mpps carried | 14.8, 17.4, 18.1, 18.8, 19.9 | 25.0 in all |
| thousands shed | 1,288, 956, 874, 764, 961 | none |
| ns a packet in instance and switch | 1,384, 1,140, 1,094, 1,049, 984 | 697, 651, 641, 629, 630 |
| with the runner | 1,830, 1,548, 1,490, 1,437, 1,355 | 969, 899, 883, 867, 871 |
| longest delay of a moved flow, ms | 13,781, 11,064, 10,065, 9,090, 8,465 | 61, 59, 58, 73, 62 |

The medians' ratio is 0.59, and the pairs' are 0.53 to 0.64. The comparison flatters the new build a little, since its runner has 12 next hops and the old one's has 16. That was [worth about 20 ns](../decisions/runner-cost.md) in the runner on this family.

`eighth` passed all ten runs. In instance and switch a packet cost 828 to 917 ns at ad4df48b, and 632 to 701 at f523e5e4. A flow took 186 to 203 bytes, and then 201 to 206.

## What stands in the way

This list is of f523e5e4. [Later runs](the-evening.md) pass at half the rate and over UDP, and [time the NAT log and named tenants](../decisions/nat-log-cost.md). The full rate still fails when the hypervisor takes a few seconds.

- **Short spikes, and not the average load.** The two failures had nine cores idle on average, and under a second stolen. A packet waited 73 ms just after the scale began in one, and 65 ms a second into it in the other. All five runs had spikes of 46 to 58 ms with no scale. None has been traced.
- **The tick takes 14 ms of the 50** on family 25, before a move adds anything.
- **A host with room can still be caught out.** `harborline-half` delayed packets by 119 ms in one run of three on family 26, with half of the machine idle on average. Its tick is shorter at rest, so the guess is that the scale filled the host before the tick grew.
- **At 50 Mpps the machine is full,** with two cores to spare where a scale needs five to seven.
- **Over UDP a packet costs 4.2 µs** in instance and switch, eight times as much as by rings, because a datagram carries only about four packets.
- The NAT log adds [135 ns a packet](../decisions/a-workers-packet.md). Named tenants and plain VXLAN have not been timed with these changes.
