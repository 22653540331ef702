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
