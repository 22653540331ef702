# 264 processes on 32 cores

**The problem.** `harborline-5mpps` broke no promise from its first run, but packets were up to 3 s late during a
rescale, against a bound of 50 ms over the quiet median. The figures below are single runs on busy or noisy
machines, and compare only within a paragraph.

**Cache misses.** A datagram held five or six packets, and the worker prefetched within one datagram, so nothing
overlapped. It now gathers several, and takes each of the five dependent loads for all of them in turn; a switch
does the same for its routes. A packet went from 1,920 to 1,460 ns in a worker, and from 1,910 to 1,420 in a switch.

**The scheduler.** We expected the tail of `eighth` to be ours. It was mostly threads waiting for a core while others
were idle. With the same binary:

| packet threads | pause p99 | quiet delay p99 |
| --- | --- | --- |
| ordinary priority | 4.9 ms | 3.5 ms |
| a 100 µs slice | 3.4 ms | 2.4 ms |
| pinned, a core each | 1.7 ms | 1.9 ms |
| real-time priority | 0.9 ms | 1.2 ms |

So the systemd units ask for real-time priority, and so does `ferry run` where it may. It must be the whole run:
with only the packet threads raised, etcd starved and a rescale took 3 s instead of 0.8. It has a trap. Once real-time
threads have filled a core for 950 ms, Linux gives the core to the others for 50 ms. Every operation that lasted
longer than that, with a compiler running beside it, had a 50 ms stall at 0.95 s. We first blamed page faults.

**Datagrams.** There are 12,800 links from a switch to a worker. Each sends a datagram every `linger`, the time that a packet may
wait for others, whatever the packet rate. On 32 slow cores:

| linger | worker + switch, ns a packet | worst delay in an operation | slowest operation |
| --- | --- | --- | --- |
| 8 ms | 4,660 | 141 ms | 2.7 s |
| 12 ms | 3,940 | 135 ms | 1.8 s |
| 16 ms | 3,100 | 73 ms | 1.0 s |

A longer wait gives the shorter tail. That is a fact about a shared machine and not about the tier, so it is the
scenario runner that sets it, from the links and the cores, and the tier's own default stays at 8 ms at most.
Acknowledgements went from one in three bundles to one in six, and a gap in the numbers is now acknowledged at once.

**The rescale's own cost.** A profile showed 15.5 cores busy at rest and 30 during an operation, and little of the difference was
copying. It was waking: a table change to all 264 nodes every 16 ms, each switch then scanning its store; 1,700 small parts of
installs a second from each source; and each part's timer cutting short its worker's nap, the sleep in which packets gather.
Changes now go out a quarter as often, except the last; parts grow with `linger`; and a timer ends only a nap that is half over.
The worst delay went from 130 ms to about 60, and the scenario passed.

**A window that was too small.** A switch may have only one window of bytes on its way to a worker. Windows were sized so that all
200 switches' fitted a worker's socket, 128 KiB each. Across real machines at 25 Mpps packets fell 11 s behind: by arithmetic, the
hottest flow alone needs four times that. With 1 MiB it was 0.94 s. An overflow costs only resends, so the floor is now 1 MiB.

## What did not help

- **Huge pages** take a lookup among 300,000 flows from 106 to 79 ns, but one fault then stalls a worker for 5 ms.
  The pause matters more. Taking the faults on another thread is untried.
- **Link-time optimisation**, thin or whole, was lost in the noise (211 to 272 ns against 185 to 285), and took up to
  five minutes. Optimising the dependencies for size as well took only 18% off the binary.
- **Prefetching 16 or 32 packets at a time** instead of a whole batch: no difference.

## Real-time priority on a full machine

With three large fault scenarios, or eight small ones, at once on 32 slow cores, most runs failed: scales took up to 30 s,
and `owner-faults` lost up to 831,000 packets without excuse. We suspected full sockets, full stores, wrong fences and the
scheduler. Three `owner-faults` side by side, once for each row, with a thread that timed a write to the disk:

| priority | the log's disks | `fdatasync`, median | a scale | death to heir | lost without excuse |
| --- | --- | --- | --- | --- | --- |
| real-time | ext4 | 232 ms | 13 to 28 s, one unfinished | 3.2 to 5.08 s | 45,323, in one run |
| ordinary | ext4 | 1 ms | 1.8 to 2.6 s | 2.2 s | 0 |
| real-time | in memory | not used | 1.3 to 2.6 s | 2.2 s | 0 |
| real-time until it starves others | ext4 | 1 ms | 2.1 to 3.7 s | 2.0 to 2.2 s | 0 |

**It was the runner.** The kernel completes a write on ordinary threads, and 19 of those were waiting for a core on average.
Each commit waited with them. No socket or store overflowed, and no living worker was fenced. The lost packets were kept by
their switches for an owner that had been killed, and discarded when its heir came (`owner_died`). The heir came after 5.08 s,
and a dead owner excuses 5. The larger losses were not drawn again, and we take them for later heirs.

So a suite with more than one job runs at ordinary priority. Eight small tiers then take 73% of the machine instead of 99%, and
`make faults` passed 35 runs of 35, twice. And any run keeps one ordinary thread, and gives up real-time priority if that starves
while real-time threads fill the cores. `owner-faults` and `harborline-5mpps` keep it when they are alone, and pass.
Three `owner-faults` are still too much for that machine: the runner itself is up to 0.9 s late. Such a run fails, and
`worst_lateness_ms` hints at why. We called it invalid for a while, but one hiccup of the runner then hid any delay of the tier's.

We did not drop real-time priority altogether, since it shields a run from other work: beside many compilers, 6 runs of 30 failed
with it and 19 of 30 at `nice -15`. Keeping the log's disks in memory would have hidden what a commit costs.
A real host has the same trap, so keep the log off one whose cores the packet threads can fill.

## Stalls that are not the tier's

The scenario `doubled-and-shuffled`, of `make corners`, once held a packet for 68 ms, which looked like the longest wait for a
resend. It was not: no worker leaves a packet to be resent in that scenario, and its own reordering adds about 15 ms. On Linux
6.18, beside ordinary work, even a thread of real-time priority 50 that mostly sleeps waited up to 50 ms for its core, about twice
a second on eight cores. The runs that failed there had a runner 18 to 51 ms late. At ordinary priority, eight at a time on an
otherwise idle machine, 159 runs of 160 passed. The other had a delay of 137 ms. We did not catch its cause, but a later probe saw
one core of that machine stop for 132 ms.

At c55e6d06 `switch-smoke` failed in `make test`, on an otherwise idle virtual machine, with a delay of 67 ms. Its stolen time was not measured, so the cause is inferred. In the next minutes the host took
1 to 5 core-seconds from a run of that scenario, and 14 to 30 from four at once. Four at once had longest delays of 12 to 42 ms and passed all 34 runs, while 2514181 beside them failed two of six, one with 58 ms.
To keep the cores awake with loops at idle priority did not help: two of 16 such runs had 51 ms. The test is unchanged, so **the scenarios of `make test` can still fail on a host that takes cores away.**

## Three delays that looked like the back-off

Beside that 137 ms, `source-cut-from-destination` once showed 196 ms, and `port-split`, three at a time, 70 ms. A packet that is
sent again and again goes after about 4, 13, 30, 65, 134 and 203 ms, so all three figures fit the back-off uncannily well. And a
seeded simulation excuses any delay once a fault is on the packets' path, so it had never looked.

**The protocol alone** is now timed under both faults, in `crates/sim/tests/races/delays.rs`, and stays under 25 ms. The back-off
delays only a packet that was lost, or that a worker left to its switch. A held packet is kept, and a flip starts the count again.

**Real runs** were made with a temporary probe. Each packet thread, the runner's too, logged any turn that lost 15 ms, with the
kernel's count of its time on a core and in the queue for one. A real-time thread on each core watched for stops of the machine.
All runs had ordinary priority, on 32 cores. "Worst" is the longest delay during an operation.

| scenario | side by side | runs | failed | worst |
| --- | --- | --- | --- | --- |
| `source-cut-from-destination` | 8 | 120 | 0 | 22 ms |
| | 13 | 117 | 0 | 49 ms |
| | 18 | 54 | 42 | 309 ms |
| | 2, beside compilers | 30 | 16 | 501 ms |
| `doubled-and-shuffled` | 8 | 195 | 0 | 30 ms |
| | 13 | 144 | 17 | 136 ms |
| | 2, beside compilers | 39 | 28, and 2 invalid | 1.2 s |
| `port-split`, about half with the seed that had failed | 3 | 21 | 0 | 24 ms |
| | 5 | 53 | 49, and 1 invalid | 3.3 s |

So delays of those sizes come readily, but only when cores are short. We went through the 46 runs beside compilers that did not
pass. In none had a worker left a packet to its switch, so the back-off had no part. In none was a thread blocked at the time: the
lost time was spent ready to run. Waits of 15 ms or more covered most of the delay in 40, and a fifth to a half in the other six;
shorter ones were not logged. The thread that waited most was usually the runner's own, which both sends and receives. Its waits add
up, so `worst_lateness_ms` can be a third of the delay, and a low figure there does not clear the machine. No core stopped for 50 ms.

The three original runs had no probe, so their cause is inferred and not shown. We changed nothing in the tier for them.

**Five `port-split` at once also lost packets**, in five runs, all with delays of over 1.3 s. That scenario rests a port for only
1 s. In the three valid runs that we looked into, the lost packets (5, 12 and 87) were exactly as many as were refused as
`wrong_remote`: the last packets of a closed connection had come after its port was given to another.

## Ordinary priority by default

**The problem.** Once Ferry could be overloaded on purpose, one saturated real-time worker was enough to stall the log. It need only share a
core with the disk's interrupt: the kernel's `kblockd` thread was then ready and unserved for 0.9 s at a time. The watch that gives real-time priority up
never saw it, since it waits for all the cores to be full. These runs of `rescue` are of `ea7ab77`:

| cores | priority | runs | longest commit | settled, s |
| --- | --- | --- | --- | --- |
| 32 | real-time, a saturated worker on the core of the disk's interrupt | 4 | 751 to 1,284 ms | 0.42 to 0.55 |
| 32 | ordinary, likewise | 2 | 3 to 5 ms | 0.42 to 0.44 |
| 8 | real-time | 4 | 1.3 to 2.0 s | 8.0 to 10.5 |
| 8 | real-time, sleeping 100 µs every 5 ms | 2 | | 8.2 to 8.3 |
| 8 | real-time, but for the saturated worker | 2 | | 12 to 13 |
| 8 | ordinary | 2 | 28 and 39 ms | 1.6 and 1.9 |

Beside an ordinary busy thread, a saturated real-time worker was also stopped for 53 ms once a second, which is longer than a pause may be.

**So the systemd units no longer ask for it, and the runner does only when told to.** That gives up the shorter tail in the first table above, and
the shield against other work. Real-time priority is safe only for threads that are pinned away from the log and from the disk's interrupt.

## A cause that load can hide

The test of `faults/autoscaler.toml` asked for an operation whose cause is "instance 0 died", and once found none. Twelve runs at idle priority, under a load average of 110 to 190, lacked it five times.
All twelve failed by the clock too, so they show only how it can happen. The tier was right in the three that we traced. A death is noticed after 2 s, and load may change the wanted size meanwhile.
A growth that began 0.5 s after the kill took a spare in the dead instance's place, and a shrink that began after 0.3 s needed none. In the third, the heirs were followed by a growth, whose reason was the later one.
"Fewer would have done" was as frail: it comes over 4 s after the operator's scale has settled, which leaves that scale under 2 s of the 4 that it is allowed.

That scenario is unchanged, and is still held to every promise, but no longer to those two causes. `faults/autoscaler-idle.toml` is held to them. Its tier is nearly idle and at its minimum, and its steps are as far apart as the judge's own limits.
In six runs under a load average of 170 it named the death every time, and the shrink whenever the scale kept `rescale_within`. Both scenarios are still held to 50 ms, which a swamped machine cannot keep.

**Review.** A second reader found the two tests less strict than the one: neither asked for those two causes under load, and the simulator's races had them only apart.
`under_load_it_acts_for_a_hot_slot_a_rise_with_no_leader_a_death_and_a_fall_after_an_operator` in `crates/sim/tests/races/autoscaling.rs` now tells the scenario's whole story, and asks for every operation, with its size and its cause.
Real processes are still judged on whatever they do under load, but only the simulator must name those causes there.
The reader found no way for the idle scenario to miss a cause in a run that keeps the judge's limits: its workers are 2% busy, growth needs 77%, and the shrink is due about 2.3 s after a scale that must settle 4 s before the end.

## A kill in the middle of a commit

`a_disk_with_a_wrong_bit_in_etcds_own_records_is_a_damaged_one` once said that a wrong bit in `storageVersion` went unnoticed. The test was wrong. It waited for that text anywhere in the file, and then killed etcd,
which had written the page and not yet committed it. On the disk that was kept, the text is in page 2 alone, and the last two commits have only pages 3 and 4. So the bit was in a free page, and the disk was sound.

The test now waits until the last commit has the record, and turns the same bits as before. Load alone did not bring the failure back in 24 runs.
With each sync 250 ms late, and a pause of 150 ms before the look at the file, the old test failed so in 10 runs of 16, and the new one in none.
