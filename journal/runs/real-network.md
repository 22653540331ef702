# The large tier on a real network

[On 149 machines](../decisions/batching.md#across-149-machines) three runs of eleven lost packets, two reordered some, one never began, and nearly every hold ran into `hold_deadline`.
None of that had been traced. This entry traces each kind. Those runs' own reports were not kept, so it rests on new runs that show the same.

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
An eighth of the tier, with all 200 switches, gives each instance and each host the same datagrams. It runs first, with ad4df48b beside it, and the whole tier only for what that does not show.
