# The large tier on a real network

[On 149 machines](../decisions/batching.md#across-149-machines) three runs of eleven lost packets, two reordered some, one never began, and nearly every hold ran into `hold_deadline`.
None of that had been traced. This entry traces each kind. Those runs' own reports were not kept, so it rests on new runs that show the same.

**The large tier has not passed across machines.** [The last section](#what-limits-it) says what stands in the way.

The hosts were virtual machines with other tenants beside them, and their processors differed. Their network is a tunnel over TCP, served by one thread on each host. All threads slept between turns, at ordinary priority,
with UDP between the nodes and edge bundles.

## What the network carries

Six hosts sent each other datagrams of 200 bytes, with no Ferry on them.

| datagrams a second, each host | 10,000 | 30,000 | 60,000 | 120,000 |
| --- | --- | --- | --- | --- |
| round trip p99, ms | 3.5 to 4.5 | 9 to 11 | 31 to 45 | 67 to 220, with loss |

Hosts of two cores also lost up to a quarter of their time to the hypervisor, which seems to charge them for its own work on their traffic. Hosts of three lost a few percent as a rule. The 149 had two.

## Where the packets went

The runner now counts datagrams at both ends of both ways of the edge (4484e52). Markers had blurred that count, since workers go on sending them after the traffic has ended, so they are counted apart.

Of the 36 runs below that got under way, six lost packets. **In each of the six, datagrams were missing between the traffic and the tier**: 338 on the way in for one, and 26 to 1,757 on the way out for the others. In the other 30 none was missing.
In all 36 the instances processed exactly as many packets as the switches accepted, no socket overflowed, and no instance died. In each of the six some packet also took 0.4 to 1.1 s, so the tunnel probably drops when it has stalled.
Nothing resends there, so such a run says nothing of promise 3, and [is now invalid](../../crates/lab/README.md#on-many-hosts). One that also has another violation still fails.

That rule was too loose at first, and the runs below were judged by it. One missing datagram covered any loss, and a pause that was too long did not count as a violation, so seed 66 was invalid with one of 65 ms.
Now the missing datagrams must be enough to hold what was lost, and any other reason to fail a run fails it.

## Why packets were reordered

Seven runs reordered 7,944 packets. **Every one was of a slot that had just been released with no answer from that packet's own next hop**, which the report now says. No worker dropped a packet for a full link, so each had left its source
before the release, and the marker behind it had been gone for `hold_deadline`. So the source's path was longer than the destination's by more than that, which is beyond the promise. Such a run fails all the same.

As a check, one instance of a small tier was put farther from the next hops. With 20 ms more each way nothing was reordered, and with 55 ms 74 packets were. With 55 ms and a `hold_deadline` of 80 ms, none was.

## The runs that never began

- **Instances "cut off from the switches".** It came back with the large tier on four busy cores. A node asks to join every 100 ms until it has its table, and the leader answered each request with a whole table. So a leader that fell behind
  made itself more work: it sent at least 739 tables to 264 nodes, heard at most 16 of the 64 workers for 3 s, renewed one lease, and was deposed. The switches rightly called workers with no lease lost, and 15 counted as cut off.
  One table now answers a node's requests for half a lease (4b0222c). On two cores the tier had not begun after 40 s, and now did in 20 s: one run each. A profile had pointed away from the tables, since the other 264 processes hid the leader in it.
- **The runner asked too soon.** It asked for the first scale once, as soon as every node was listed. It now waits until that is accepted (badeba3).
- **"Nothing has come out of the tier for 10s."** Nothing had gone in. The silence was counted from before the traffic's threads took their memory, and on a starved host they answered their first markers after 28 to 35 s.
  It now counts from each one's first turn (a70a456). The run that showed those times was no longer broken off, but we stopped it before its fill had ended.

## A hold, traced

A build that was not kept noted the time of each marker at every stop. This is the queueing of the holds' markers on each leg, beyond the quickest that the leg was, as p50 / p99 in ms. The small tier has 200 switches, 32 next hops
and 5 → 8 → 5 instances at 1 Mpps, so each instance has the links of the large one. Its switches had 8 hosts of two cores or 10 of three. The large tier had 150 hosts, and there we have only about half of the markers, since three hosts' notes could not be fetched.

| | to the next hop | in it | to a switch | in it | to the source, and in it | holds that ran out |
| --- | --- | --- | --- | --- | --- | --- |
| small, 2 cores a host | 1.5 / 7.3 | 0.4 / 1.6 | 1.1 / 22.5 | 0.5 / 8.9 | 1.5 / 31.3 | 18 of 168 |
| small, 3 cores | 0.5 / 4.8 | 0.4 / 2.3 | 0.3 / 3.1 | 0.1 / 1.5 | 0.6 / 4.3 | 0 of 166 |
| large, 3 cores, 5 Mpps | 1.2 / 7.3 | 0.4 / 2.0 | 3.0 / 12.4 | 0.2 / 2.6 | 2.2 / 15.7 | 35 of 1,421 |

So a marker does not wait behind a nap or a bundle. It waits in the network, and a hold waits for the slowest of its markers. The third core did most to shorten that. What Ferry can do is to send fewer datagrams.

**A worker closed its edge bundles in every turn**, though a switch had long kept its own apart. With 32 next hops that was some 45,000 datagrams a second, of a few packets each. Three rules were tried, one run each, on 14 s of the scenario.

| each part-filled bundle puts off the next by | small, 2 cores: pause p50, max | small, 3 cores | large, 5 Mpps | large: datagrams out, and holds that ran out |
| --- | --- | --- | --- | --- |
| nothing | 22, 62 ms; **invalid**, 3,845 lost | 7, 23 ms; pass | 20, 60 ms | 14.1 million, 35 |
| 40 µs (7194368) | 17, 52 ms | 6, 20 ms; pass | 20, 63 ms | 12.2 million, 29 |
| 120 µs | 16, 48 ms | 6, 24 ms | 17, 46 ms | 6.2 million, 10 |

The runs that are not marked failed on `max_pause`. 120 µs would also delay a tier that has time to spare, or uses rings. So it is only the bound, and the wait is the gap that the worker's own input calls for (1c6829c).
The gain is modest, and no larger than one run differs from the next, except in the count of datagrams.

With 120 µs there were three more runs. The small tier at 3 Mpps was invalid, with 115,395 lost while one host did not answer for 0.9 s. The large one at 12.5 Mpps had pauses of 23 and 48 ms. At 5 Mpps, with a `linger` of 16 ms and the traffic's
own datagrams halved, it had 10 and 40 ms, and failed only on a packet that was held up for 76 ms.

We also starved a tier of 16 switches on purpose, with one core for each instance, at 1, 2, 2 and 3 Mpps. Pauses reached 88 to 120 ms and delays 2.6 s, but nothing was lost or reordered.

## The runs at 1c6829c

`harborline-udp` at the rates below, with 200 switches and 12 million flows, 40 → 64 → 40. There were 156 hosts: 56 of three cores for the switches, 64 for the instances and 32 for the traffic, and four of four cores for the rest.
Fourteen more were left out, since much of their time had been stolen in the first runs. **No run passed**, since each had a pause or a delay over 50 ms. None doubled, remapped or corrupted anything, or had two owners.

| Mpps | seed | lost; datagrams that the network dropped | reordered | settled, up and down | pause p50, p99, max | quiet p50, p99 | latest packet in a scale |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | 61 | 24,039; 237 | 1,622 | 3.0, 2.1 s | 27, 45, 66 ms | 23, 84 ms | 598 ms |
| 20 | 62 | 0 | 2 | 3.1, 2.8 s | 27, 48, 55 ms | 22, 62 ms | 320 ms |
| 20 | 64 | 2,721; 26 | 2 | 3.4, 2.2 s | 26, 44, 60 ms | 23, 57 ms | 403 ms |
| 20 | 65 | 0 | 2 | 3.0, 1.7 s | 27, 43, 68 ms | 23, 57 ms | 725 ms |
| 15 | 63 | 0 | 0 | 2.4, 1.9 s | 23, 41, 48 ms | 22, 56 ms | 527 ms |
| 15 | 66 | 5,382; 109: invalid | 0 | 2.6, 1.8 s | 23, 46, 65 ms | 22, 50 ms | 299 ms |
| 15 | 67 | 0 | 0 | 3.8, 1.6 s | 22, 42, 61 ms | 21, 55 ms | 233 ms |
| **12.5** | 71 | 0 | 155 | 3.6, 2.9 s | 22, 42, 58 ms | 21, 49 ms | 546 ms |
| **12.5** | 72 | 0 | 0 | 3.1, 2.2 s | 23, 44, 51 ms | 22, 48 ms | 230 ms |
| **12.5** | 73 | 0 | 0 | 3.3, 2.1 s | 24, 41, 55 ms | 22, 52 ms | 226 ms |
| 5 | 75 | 0 | 0 | 2.2, 1.4 s | 23, 41, 59 ms | 22, 47 ms | 150 ms |
| *with a `linger` of 16 ms* | | | | | | | |
| 15 | 68 | 0 | 0 | 2.8, 1.7 s | 17, 41, 59 ms | 20, 48 ms | 212 ms |
| 12.5 | 74 | 0 | 0 | 2.7, 1.3 s | 23, 41, 55 ms | 23, 58 ms | 184 ms |
| 12.5 | 76 | 0 | 0 | 2.6, 1.2 s | 21, 40, 55 ms | 23, 52 ms | 193 ms |
| *the first runs: 14 s, 67 hosts of switches, and no host left out* | | | | | | | |
| 25 | 51 | 163,103; 1,637 | 6,087 | 5.1, 2.6 s | 29, 49, 72 ms | 24, 93 ms | 667 ms |
| 12.5, from 16 hosts | 52 | 0 | 0 | 2.6, 1.5 s | 20, 40, 48 ms | 22, 57 ms | 199 ms |
| 5, from 8 hosts | 55 | 0 | 0 | 2.2, 1.4 s | 11, 36, 56 ms | 18, 43 ms | 135 ms |

Seeds 53 and 54 never began, since our script started some hosts on the wrong run.

12.5 Mpps is the highest rate at which three runs of three lost nothing. A pass is out of this network's reach: in every run some packet took 140 ms or more while no operation was running. The quiet delay includes
5 ms on average, and up to 10, for which the traffic gathers its own bundles.

A longer `linger` saved the switches a third of their datagrams, and perhaps some time to settle. It did not clearly shorten pauses, though the hosts lost two or three times as much time in two of its three runs. The default stays.

## The runs at 53ae5e08

**The question.** Does the large tier now keep order over a real network at 25 Mpps, settle within 5 s, and come through a host's loss of power in mid-rescale? One machine cannot say, since its paths neither stall nor differ.
Destinations now keep packets back for a next hop that has not answered, which should end the reorderings above. The tier needs about as many hosts as before, since each carries only some 30,000 datagrams a second.

There were 150 hosts: 50 of three cores for the switches, 64 for the instances, 32 for the traffic, and four of four cores for the rest. None was left out. The build had no profile, and neither the multiplexer nor a tick by UDP was in use.
**Both runs failed, so the question is still open.** Neither doubled, reordered, remapped or corrupted anything, or had two owners.

| Mpps | seed | slowest probe of a host, median and worst | edge datagrams that the network dropped | shed | settled, up and down | aborted moves | quiet p50, p99, longest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | 301 | 141, 649 ms | 148,000 | 33 million | replaced after 13 s, 25 s | 242 | 49, 705, 4,557 ms |
| 12.5, and an instance's host lost power | 302 | 119, 550 ms | 81,000 | 1.6 million | replaced after 13 s, 28 s | 104 | 32, 413, 4,424 ms |

The network was far worse than at 1c6829c, where it dropped 1,637 datagrams at most. The median host was 65 to 71% busy in the first run, and packets were being shed from each run's first moment. No old build ran beside this one, so it is not known how much of the difference is ours.
The power failed at 16 s, later than planned, when no move was open. Successors served after 2.3 s.

Two things are ours to look into, and neither has been traced:

- **A scale crawls on such a network.** Of the 346 aborts, 240 were for a next hop that had not answered in time, which slows the whole operation's pace. The old build released without the answer, settled in 3 s, and reordered packets.
- **A few links were seconds behind with no operation running.** In the second run that was two switches and two workers, for 6.5 s, though no probe took over 0.55 s.

## Tracing those failures

**The question.** Why does the tier shed on this network while its workers have time to spare, and why do single links fall seconds behind? On one machine neither happens, since a datagram costs the network nothing there.
An eighth of the tier, with all 200 switches, gives each instance and each host the same datagrams. It ran first, and the whole tier only for what that did not show.

The eighth had 5 → 8 → 5 instances, 1.5 million flows and 14 s, on 8 hosts for the switches, 8 for the instances and 4 for the traffic. At 3.1 Mpps an instance has Harborline's load. At 5 Mpps, with eight next hops, it has 1.6 times that.
The traced build is 92799654, which is 0c27ffd5 with a log of every turn's time and of every link that is over 200 ms behind. It had no profile, and neither had the untraced one, which is of about 53ae5e08.
"Stolen" is the most that any host of the switches, the instances or the traffic lost to the hypervisor, in cores, over at least 8 s of the run. Each row is one run, and all failed. None doubled, reordered or remapped anything.

| seed | build | Mpps | cores a host | stolen | shed | otherwise lost | settled, s | quiet p50, p99, longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 401 | untraced | 3.1 | 3 | 1.4 | 0 | 0 | 1.1, 0.7 | 22, 104, 227 |
| 402 | ad4df48b | 3.1 | 3 | 1.5 | 858,814 | 0 | replaced, 2.6 | 28, 320, 666 |
| 403 | untraced | 5 | 3 | 1.3 | 1,450,868 | 7,688 | replaced, 7.7 | 26, 161, 268 |
| 404 | traced | 5 | 3 | 1.2 | 597,348 | 567 | 2.5, 1.9 | 27, 152, 296 |
| 405 | traced | 5 | 3, all kept awake | 0.4 | 2,033,799 | 390,171 | replaced, 2.7 | 66, 242, 538 |
| 406 | traced | 5 | 5 | 2.6 | 1,211,602 | 30,813 | replaced, 11.3 | 36, 271, 851 |
| 407 | traced | 5 | **5, four kept awake** | 1.3 | 0 | 556 | 1.6, 4.8 | 24, 107, 281 |
| 408 | traced | 5 | 4 or 5, `guest_halt_poll_ns` of 20 ms | 0.6 | 6,508,409 | 217,316 | replaced, 9.2 | 26, 1,237, 2,479 |
| 409 | traced | 5 | **4 or 5, all but one kept awake** | 0.6 | 11,816 | 0 | 1.6, 1.3 | 20, 49, 202 |
| 410 | the same, with fewer datagrams | 5 | the same | 0.7 | 31,501 | 75,074 | 1.0, 0.9 | 22, 195, 703 |
| 411 | traced, **the whole tier** | 25 | 4, three kept awake | 2.0 | 132,506 | 3,708,836 | replaced, 31 | 32, 258, 1,007 |

**The hosts did not have their cores.** With no traffic, a host that spun on one to three cores lost 0.17 of a core at most. Under traffic, with half of that use, hosts lost 0.3 as a rule and some over 2. So what waits is a core that has
halted and is woken again, and a packet thread and the tunnel do that thousands of times a second. A loop at idle priority keeps a core from halting. But with one on every core (405), all hosts stalled for about 100 ms at a time. That looks like a quota,
which the hypervisor's own work on the traffic counts against. More cores alone did not help (406). One core to spare and the rest kept awake did, in both runs. Which hosts lose most changes from run to run.

**The shedding that was traced was for workers that were overloaded.** On these hosts a worker carries about 1.1 million packets a second by the wall clock while it has its core, since each datagram costs it 9 µs to read and 10 to 22 µs to send.
One that loses half of its time is then full at Harborline's 625,000. The build of 1c6829c could not shed, and queued for up to 0.7 s instead. In the one pair, ad4df48b shed where the newer build did not.

**The links that were seconds behind had a starved host at one end.** In 408, 8,451 of the 8,477 reports were of one worker, from which a switch heard nothing for 1.5 s. In 406 a switch on the host that lost 2.6 cores heard an overloaded worker only every 50 to 200 ms.
A link carries one window for each acknowledgement, and a window is stretched for a long round trip only while its worker has time to spare. Those silences also count as stalls, so the packets waited for 1.4 s and few were shed.
No link of the whole tier was over 0.43 s behind in 411. The 6.5 s of seed 302 did not come back, so its cause is not known.

**One bad next hop was enough to spoil the whole tier's run.** In 411 one of the traffic's 32 hosts lost two cores, and no other of them more than 0.63. The network dropped 35,000 datagrams of the edge, and 76 of the 79 aborts were for a next hop that had not answered.
The report does not say which, so that it was this host is an inference.

What was wrong in our guesses:

- **That the tick and the multiplexer would cut these datagrams.** Both are for a host with many nodes, and need its scheduler. A host with four switches or one instance has none, so its links send every 8 or 16 ms, as they did at 1c6829c.
- **That fewer datagrams would cure it.** Run 410 had an `mtu` of 30,000, edge bundles four times as far apart, urgent acknowledgements gathered for 16 ms, and tail probes after 40 ms. Instances sent a third of the edge datagrams and a sixth fewer of the rest.
  It did no better than 409, so none of that was kept.
- **That acknowledgements and probes feed an overload.** Under load, probes were under 8% of the switches' datagrams, and about a tenth of the bundles at most asked for an acknowledgement at once.

The runner had one fault, which made most shed packets read as lost: [unnamed-on-hosts](../bugs/unnamed-on-hosts.md). The table goes by the switches' own counts.

## The runs with the pace mended

**The question.** On hosts that have their cores, does the whole tier carry 25 Mpps across machines with nothing lost, and settle within 5 s, now that late answers no longer slow a scale (12a5c1ea)? And does it when a host loses power in mid-rescale?
One machine has neither the stalls nor the unequal paths. Small clusters first looked for a host that keeps its cores, since the whole tier costs five times as much to run.

The builds had no profile. Seeds 501 to 503 ran the traced build above, and the others fa01eda0. No run doubled, reordered, remapped or corrupted anything, or had two owners.

### A host that keeps its cores

A small C program stood in for a host of the traffic: each host sent the others 200 datagrams of 2,700 bytes every 10 ms, for 8 or 15 s, with no Ferry running. "Stolen" is in cores, over a host's worst 5 s here, and its worst 5 or 8 s in the later tables.

| hosts | cores, and how they idle | stolen: median, worst | datagrams lost |
| --- | --- | --- | --- |
| 190 | 4, three kept awake by a loop, as in run 411 | 0.58, 2.1 | **2.6%** |
| 190 | 4, two kept awake | 0.16, 2.3 | 4 of 29 million |
| 190 | 4, which halt | 0.10, 2.1 | none |
| 28 | 5, which halt | 0.23, 1.8 | none |
| 28 | 5, two switched off and three kept awake by a loop | 0.01, 0.11 | none |
| 28 | 5, two switched off and three that poll | 0.00, 0.12 | none |
| 164 | **5, one switched off and four that poll** | 0.02, 2.0 | 0.16% |

**So the cure of runs 407 to 411 was itself a cause of loss on four cores.** Nearly every host lost the same 0.5 to 0.6 of a core, which fits a quota that the loops and the hypervisor's work on the traffic used up together.
A core that is switched off leaves room in that quota, and cannot be woken late. The others poll when idle (`guest_halt_poll_ns` and `guest_halt_poll_grow_start` of 50 ms, with no shrinking), so they never halt.
A few hosts in a hundred still lose much time, and not always the same ones.

These runs are of the eighth above. The first three had 21 hosts of eight cores, and the others 27 of five. Every one failed, if only on `max_pause`.

| seed | Mpps | cores | stolen: median, worst | shed | otherwise lost | settled, s | quiet p50, p99, longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 501 | 5 | five of eight kept awake | 1.0, 4.7 | 909,623 | 589,234 | replaced, 11.4 | 26, 158, 434 |
| 502 | 5 | eight that halt | 1.7, 5.6 | 8,036,858 | 718,328 | replaced, 11.1 | 38, 255, 475 |
| 503 | 5 | six of eight kept awake | 0.4, 3.0 | 286,347 | 121,251 | 3.4, 2.2 | 18, 81, 250 |
| 703 | 5 | three that poll | 0, 0.2 | 77,226 | 62,545 | 1.7, 1.5 | 16, 90, 295 |
| 704 | 5 | three kept awake | 0, 0.3 | 476,378 | 95,778 | 2.0, 1.1 | 20, 152, 529 |
| 705 | 5 | five that halt | 0.1, 2.9 | 823 | 0 | 0.8, 0.7 | 13, 52, 269 |
| 706 | 5 | four that poll | 0, 0.8 | 1,149 | 22,690 | 0.8, 1.0 | 15, 54, 255 |
| 707 | 3.1 | the same, and instances and traffic kept to two of them | 0, 0.7 | **0** | **0** | 0.6, 0.8 | 17, 39, 107 |
| 708 | 5 | the same, and interrupts kept off those two | 0, 0.3 | **0** | **0** | 0.6, 0.7 | 15, 41, 173 |
| 709 | 3.1 | the same, and a source lost power with five moves open | 0, 0.2 | 187 | 0 | 2.9, 0.6 | 16, 32, 74 |

Seeds 504 and 505 never began, since we had put the log on a host that its certificate did not name. In 709 the 187 packets were shed in 70 ms, just after successors had taken over a fifth of the tier. Another 139 that were shed then were excused by the death.

With three cores nothing was stolen, and workers shed all the same. They probably shared a core with the tunnel, since a fourth core and pinning ended it. Each variant has one run, and 705 shows that hosts which halt can do well when their neighbours are quiet.

### The whole tier

There were 149 hosts: 50 for the switches, 64 for the instances, 32 for the traffic and three for the coordinators and the log. They were the steadiest of 190 or 164 in the test with no Ferry, and the traffic had the best. All failed.

| seed | Mpps | cores | stolen: median, worst | shed | otherwise lost | settled, s | aborts | quiet p50, p99, longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 601 | 25 | three of four kept awake | 0.5, 1.2 | | | replaced, and not ended | | invalid: a host of the traffic answered no probes |
| 604 | 25 | four that halt | 0.4, 2.4 | 22,555,213 | 1,181,351 | replaced, 16.8 | 268 | 27, 187, 1,393 |
| 605 | 12.5, and a source lost power | two of four kept awake | 0.2, 1.8 | 718,820 | 1,250,231 | replaced, 10.3 | 222 | 27, 336, 1,559 |
| 801 | 25 | as in 708 | 0.04, 1.0 | 4,311 | 116,169 | 5.6, 5.5 | 17 | 22, 59, 576 |

- **In 801 one host stalled.** An instance's host answered a probe after 431 ms, and all the shedding was within the 0.75 s from then. The instances processed every packet that the switches accepted, and at least 995 datagrams never reached the traffic.
- **A scale no longer crawls.** In 601 and 605 the first scale had moved about all its flows when it was replaced after 13 s, against an eighth of them in 411. The hosts were not the same.
- **A round waits for its slowest host.** The second scale of 801 had five aborts, and most instances were in a move for about a second of its 5.5. Its rounds were mostly 110 to 200 ms apart, where the shortest is 64, and a large plan has up to 36 of them.
  A round could begin once three quarters of the last one's moves are ready and 110 ms have passed, which would leave a full host's rounds as they are. That was not built, since it could not be timed on `harborline` first.
- **The lag of seconds came back in 604.** Four switches were 6.4 s behind with one worker. A host has four switches, so the path between two hosts is the suspect. It was not traced.
- **One coordinator's host overflowed its tunnel's queue** of 2,000 datagrams in 604, 605 and 801, and lost 12,000 to 17,000. It was probably the leader's, and when that happened is not known.

In a run that sheds, the count of datagrams that the traffic received is too high, probably by the switches' notices of what they shed. So the network's drops on the way out are only a lower bound there. No verdict uses that count in such a run.

## The runs at c4185edd

**The question.** With its profile, on hosts set up as in 708, does the whole tier lose nothing and settle within 5 s at 25 Mpps in three runs of three, and with a host losing power in mid-rescale? If not, at what rate does it?

**It did not at any rate.** But this build made every TCP flow of the runner take the slow path (8bc5b07c), which was found only afterwards, so these runs understate the tier. The hosts were also all of family 25, where those of 801 were of family 26.
They were the steadiest of 174, chosen again before each of the first five runs. Every run with a report failed, and none of them doubled, reordered, remapped or corrupted anything, or had two owners.

| seed | Mpps | hosts of traffic | stolen: median, worst | slowest probe of a host: median, worst, ms | shed | otherwise lost | settled, s | aborts | quiet p50, p99, longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 901 | 25 | 32 | 0.05, 1.2 | 78, 293 | 933,914 | 55,460 | replaced, 9.8 | 114 | 25, 144, 928 |
| 902 | 25 | 32 | 0.11, 2.1 | 86, 415 | 2,086,600 | 243,418 | 5.7, 15.9 | 333 | 32, 251, 2,063 |
| 903 | 25 | 32 | 0.05, 2.0 | 71, 292 | 961,907 | 208,101 | 6.4, 13.5 | 117 | 28, 133, 926 |
| 904 | 12.5 | 16 | 0.07, 1.1 | 148, 284 | 21,342 | 0 | 6.4, 9.6 | 108 | 25, 101, 548 |
| 905 | 5 | 8 | 0.07, 2.0 | 72, 178 | 0 | 0 | 5.4, 7.8 | 83 | 24, 76, 294 |
| 906 | 5 | 8 | 0.05, 1.5 | 35, 392 | **0** | **0** | **3.8, 4.8** | 20 | 24, 76, 652 |
| 907 | 5 | 8 | 0.07, 2.6 | 64, 329 | 136,153 | 0 | replaced, 6.0 | 35 | 23, 129, 1,358 |
| 908 | 5, and a source lost power | 8 | | | not known | not known | replaced, over 12 | | |

Only 906 lost nothing and settled within 5 s, and it failed on `max_pause`. We gave the hosts back seconds before the report of 908 was written, so only its progress is known.
One instance's host lost 1.1 to 2.6 cores in 905 to 907, and was kept for all three. In 908 that instance still had most of its flows when the first scale was replaced.

With no Ferry, these hosts lost 0.4 to 0.5% of their datagrams while their cores halted, and the median host lost a whole core. While they polled it lost 0.04 of a core, but that test's count of datagrams was spoilt by stragglers from the test before.

An instance cost 1,281 to 1,357 ns a packet at 25 Mpps, against 687 in 801, though switches and the runner cost only 1.3 to 1.5 times as much. So the eighth ran with both builds in turn, at 3.1 Mpps on the same 27 hosts of family 26.

| seed | build | ns: instance + switch | stolen, worst | shed | otherwise lost | settled, s | quiet p50, p99, longest, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 911 | fa01eda0, no profile | 674 + 2,013 | 3.3 | 0 | 0 | 0.7, 1.2 | 17, 436, 5,158 |
| 912 | c4185edd | 1,002 + 1,871 | 2.6 | 1,481 | 0 | 1.1, 0.8 | 17, 178, 729 |
| 913 | fa01eda0 | 662 + 2,076 | 1.8 | 0 | 0 | 1.6, 0.8 | 19, 106, 311 |
| 914 | c4185edd | 958 + 1,800 | 0.6 | 1,461 | 0 | 0.6, 0.6 | 16, 89, 273 |
| 915 | fa01eda0 | 632 + 1,994 | 1.1 | 4,508 | 58,450 | 0.9, 0.9 | 16, 183, 529 |
| 916 | c4185edd | 976 + 1,841 | 0.5 | 985 | 0 | 0.5, 1.0 | 16, 54, 239 |
| 917 | c4185edd, and a source lost power with four moves open | 1,023 + 1,978 | 0.9 | 1,528 | 0 | 3.2, 1.4 | 17, 77, 189 |

So an instance had become half as dear again. Our mistake was to go on with the large runs after the first had shown that cost, and to put it down to the processors. The small comparison took a twentieth of their core-hours.

## The eighth at c2aeeec7

**The question.** With 8bc5b07c taken out, is an instance as cheap across hosts as it was, and does the eighth lose nothing, also when a source loses power?

These are all the runs, with the profile, on 27 hosts of family 26 that were not chosen. They had 1.5 million flows at 3.1 Mpps. None doubled, reordered, remapped or corrupted anything, or had two owners.

| seed | ns: instance + switch | stolen, worst | shed | otherwise lost | settled, s | quiet p50, p99, longest, ms | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 921 | 677 + 1,839 | 0.5 | 0 | 0 | 0.6, 0.5 | 17, 36, 98 | fail: a packet was held up for 59 ms |
| 922 | 692 + 1,842 | 0.7 | 198 | 58,916, with at least 543 datagrams that the network dropped | 1.4, 1.8 | 17, 77, 228 | fail |
| 923 | 666 + 1,858 | 0.3 | 0 | 0 | 0.6, 0.7 | 16, 34, 96 | **pass** |
| 924, and a source lost power with three moves open | 671 + 2,019 | 0.1 | 0 | only the dead worker's | 2.8, 0.6 | 16, 31, 66 | fail: a packet was held up for 128 ms |

The cost is back to about that of fa01eda0. **The whole tier has not run across hosts at this build**, since the core-hours that were set aside for it had been spent. Its best run at 25 Mpps is still 801.

## What limits it

- **The worst host.** A run needs some 150 hosts to keep their cores for 40 s, and in every run at least one lost a whole core. An instance on such a host sheds, and the tunnel drops edge datagrams, which nothing resends.
- **Datagrams, and not packets.** The switches sent 36 to 44 million in a run at any rate from 5 to 25 Mpps, since 200 of them each have a link to every worker. So on family 25 an instance at a fifth of the rate still took three fifths of the time.
  [The multiplexer](../decisions/one-stream.md) would cut that only with dozens of switches on a host, which the runner does not start on many hosts.
- **A scale goes at the pace of its slowest hosts.** A round waits up to 200 ms for its slowest move, and a move aborts if any of its next hops is late.
