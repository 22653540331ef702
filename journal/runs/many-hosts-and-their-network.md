# The large tier on many hosts, with the network measured beside it

## The question
Does the whole tier, with 12 million flows at 25 Mpps, keep its promises over a real network, and settle within 5 s? When a packet is late or lost there, is that the network's doing or Ferry's?
One machine cannot say, since its paths neither stall nor differ, and [the earlier runs](real-network.md) did not measure the paths between the tier's own hosts.
An eighth of the tier runs first, to try the method. It keeps all 200 switches, so each instance has the links and the load of the whole tier's.

## The answer
**With the final build and chosen hosts, two runs of three lost nothing, and the third shed 294 packets of 808 million, which was Ferry's own doing.** Each scale settled in 1.4 to 1.8 s. No run doubled, reordered or remapped a packet, or had two owners.
No run passed, since each delayed some packet by over 50 ms. The network alone delayed its probes by 117 to 184 ms in those three runs.

## Method
The hosts were virtual machines of EPYC family 25, set up as in [run 708](real-network.md#a-host-that-keeps-its-cores). Their network is a tunnel that uses their own cores. The whole tier had 50 hosts for the switches, 64 for the instances, 32 for the traffic and four for the rest. It ran `harborline-udp` at 25 Mpps.
The eighth had 8, 8, 4 and 2, with 1.5 million flows at 3.1 Mpps for 14 s. All runs together took 266 core-hours.

A small program beside the tier sent a probe every 50 ms over each path that packets take, which is 10 million in a run. The receiving kernel stamped each, and a probe's delay is counted from the quickest of its path.
Each host also noted its own stalls, its stolen time, and what its network device dropped. Before each run of the whole tier but the first of a group, the 12 or 22 hosts that had been worst so far were left out.

## The runs
These are all the runs. "Stolen" is in cores, for the worst host in its worst second.

| seed | build | tier | stolen | latest probe, ms | probes lost | shed | otherwise lost | settled, s | median at rest, and longest of all, ms | ns in instance + switch |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1001 | 2f946ca2 | eighth | 0.3 | 45 | 0 | 0 | 0 | 0.58, 0.74 | 17, 125 | 748 + 2,049 |
| 1002 | 2f946ca2 | eighth | 0.6 | 128 | 0 | 1,577 | 0 | 0.70, 0.70 | 17, 217 | 809 + 2,106 |
| 1003 | 2c715550 | eighth | 0.4 | 63 | 0 | 0 | 0 | 0.73, 0.56 | 18, 110 | 789 + 2,002 |
| 1004 | 2f946ca2 | eighth | 0.6 | 173 | 0 | 0 | 0 | 0.49, 0.62 | 17, 255 | 750 + 2,022 |
| 1005 | 2c715550 | eighth | 1.2 | 107 | 2 | 9,304 | 7,624 | 0.62, 1.14 | 17, 308 | 797 + 1,915 |
| 1101 | f5199bf8, stale profile | whole, hosts not chosen | 1.2 | 897 | 5 | 97,322 | 40,893 | 2.31, 2.15 | 21, 1,012 | 846 + 1,056 |
| 1102 | the same | whole | 2.1 | 990 | 0 | 1,928 | 0 | 1.61, 1.43 | 21, 1,085 | 820 + 1,022 |
| 1103 | the same | whole | 0.5 | 154 | 1 | **0** | **0** | 1.41, 1.99 | 21, 299 | 812 + 983 |
| 1201 | a3530806 | whole, other hosts, not chosen | 1.6 | 546 | 3 | 2,470 | 62,489 | 4.29, 2.10 | 21, 743 | 760 + 890 |
| 1202 | a3530806 | whole | 0.6 | 155 | 0 | **0** | **0** | 1.67, 1.47 | 20, 266 | 750 + 909 |
| 1203 | a3530806 | whole | 0.9 | 117 | 0 | 294 | 0 | 1.47, 1.36 | 20, 227 | 746 + 909 |
| 1204 | 2c715550 | whole | 0.5 | 461 | 4 | 0 | 22,106 | 2.45, 2.49 | 20, 500 | 695 + 904 |
| 1205 | a3530806 | whole | 1.4 | 184 | 0 | **0** | **0** | 1.76, 1.57 | 21, 279 | 751 + 939 |

The notes of the worst host of 1201 were too large to fetch, so its stolen time is missing.

## Whose doing it was
**Packets that were lost and not shed were the network's.** In each of those four runs the instances processed every packet that the switches accepted, and probes from an instance's host were lost too.
In 1005 that host's device dropped 560 datagrams. In 1101 the switches were also sent 3,843 packets more than they got, and a host of the traffic dropped 105 datagrams. In 1204 one path stalled for 461 ms and then lost four probes, at the moment of the first lost packet.

**Shedding had three causes.**

- In 1002 and 1005 an instance's host lost half a core or more, and its probes were late at the same moment. A worker is half busy here, so it was then overloaded. 1101 and 1201 had such hosts too, and slow hosts of switches, and their shedding was not split between the two.
- In 1102 a slow host's switch shed for workers whose hosts were sound. That was [a bug](../bugs/slow-switch-sheds.md), which is mended. In 1205 a host of switches lost up to 1.4 cores, and nothing was shed.
- **In 1203 one worker's packets were suddenly 218 ms late, at 6.3 s, while no probe was over 37 ms late.** The late probes all went to one host, which had nothing stolen. Its instance had given up its last slots 30 ms before. This is [not traced](../bugs/between-machines.md).

**Late packets came with late probes.** But for that moment, each of the longest delays that we looked at had a late probe at its time. In the three final runs the probe was a third to three quarters as late as the packet.
A packet crosses three paths, and queues behind what a stall has piled up, so we cannot say how much of the rest is Ferry's.

## What stands in the way
- **The worst host.** Both runs on hosts that had not been chosen lost packets, and a few hosts that had been steady became slow in each later run.
- **An instance costs 8% more by UDP than 2c715550's,** by the one run of that. It is half busy at 625,000 packets a second, so it cannot lose half of its core.
- **The leader's host overflows its device's queue** by about 20,000 datagrams while the tier starts, and by up to 332 in a scale. No harm from that was seen.
