# What the NAT log and named tenants cost, and what was taken off it

**The problem.** The scenarios have no NAT log and no named tenants, and real tiers have both. So each was timed by itself, to find the worst gap.
Costs are ns a packet. The machines of family 25 were busy ones, whose costs varied by a third from run to run. So the tables also give each cost over the runner's in the same run, which neither feature changes much.

## The NAT log

`eighth`, cut to 6 s and one scale, ran three times for each row on family 25, with `FERRY_NAT_LOG` set or not.

| build | log | instance | over the runner's | bytes a flow | stolen, s |
| --- | --- | --- | --- | --- | --- |
| ad4df48b, whose flows do not wait for the disk | off | 767, 788, 794 | 0.84, 0.82, 0.84 | 187, 198, 196 | 10, 8.8, 5.0 |
| | on | 782, 893, 870 | 0.93, 0.93, 0.94 | 319, 329, 332 | 0.3, 6.8, 3.1 |
| 16feabb4, in turn with it | off | 522, 459, 537 | 0.92, 0.85, 0.90 | 188, 183, 184 | 0.6, 0, 0.4 |
| | on | 890, 987, 1,007 | 1.47, 1.41, 1.37 | 252, 254, 259 | 0, 5.0, 7.2 |
| the same, on another machine | on | 1,114, 981, 1,051 | 1.31, 1.42, 1.43 | 257, 263, 262 | 32, 7.3, 2.6 |
| with the two changes below, in turn with it | on | 956, 909, 975 | 1.24, 1.20, 1.22 | 190, 186, 191 | 26, 9.2, 31 |
| | off | 644, 583, 624 | 0.86, 0.91, 0.81 | 181, 184, 185 | 5.2, 0.3, 1.2 |

All passed but the last one with the changes and the log, which delayed a packet by 59 ms. The log doubled an instance's cost, which made it the worst gap of a small tier.

**The roofline.** A line has about 200 bytes, and `eighth` writes one for every 65 packets. To format it twice and copy it twice need not take over 1 µs, or 15 ns a packet. A sync took about 85 µs of CPU on family 26, much of it in exits to the hypervisor.
A profile there gave the log's thread 230 ns a packet, of which 180 were in the kernel, and the worker about 100 more than without the log.

| option | what it gave |
| --- | --- |
| **Sync every 4 ms when busy, and every 1 ms as before when quiet.** | A third of the gap, by the table. A new NAT flow of a busy worker waits about 1.5 ms longer, by arithmetic. The delays of those runs were too noisy to show it. |
| Sync every 4 ms always. | Not built. A client that opens one connection after another would get 250 a second in place of 1,000. |
| Do not wake the worker after a sync. | Nothing that one run on family 26 could show: 805 against 794. |
| `FERRY_NAT_LOG_WAIT=false` | 482 in that series, against 379 with no log. It gives up [the promise](nat-log-wait.md). |
| **A queue of 4,096 entries in place of 65,536.** | All of the 70 bytes a flow. The queue's memory was always in use, and the backlog behind it takes none until a stall. |

The guess was that syncs were nearly all of the gap. They were about half.

**What is left.** A large tier on one host syncs once in a tick of 8 ms, so the first change does nothing for it. `harborline-half` with the log on, cut to 11 s, was invalid in two runs on family 25 and met its time limit in the third.
An instance cost 1,420 to 1,430 ns against 740 to 840 without the log. Those two runs had 80 and 95 s stolen. On family 26 it carried the rate, and failed with a pause of 74 ms.
That profile is flat: 112 ns in the logs' threads, of which 81 are in the kernel, and no function of the worker's part above 23. Its 64 instances share one disk, as real ones would not.
[A later entry](nat-log-syncs.md) goes on from there.

## Named tenants

`tier.tenants` gives a scenario's NAT clients to named tenants, each with a /24. With 300 in `eighth`, one run on family 26 under a profiler cost 462 + 216 ns in instance and switch, against 379 + 152 with none and no profiler.

With 2,400 in `harborline` it was 509 + 381 there, against about 340 + 180, and the run failed with a delay of 81 ms. With the NAT log too, the tier carried only 21 Mpps, and shed 8 million packets.
Each of 200 switches has the tenants' maps, and they have left the cache by its next turn.

| where | ns a packet | what was done |
| --- | --- | --- |
| The switch finds that a tenant has no home, by two lines of a map and one of the tenant. | 100 | **Homes have a map of their own,** which is empty unless some tenant is folded. |
| The switch finds the source's route. | 40 | Nothing. |
| The worker finds the tenant's VNI, and then the route. | 55 | Nothing. |
| The worker counts the packet for its tenant. | 59 | Nothing. |

`harborline-half`, cut to 11 s, ran with 2,400 tenants on family 25, before and after that change in turn:

| | switch | over the runner's | verdicts | stolen, s |
| --- | --- | --- | --- | --- |
| before | 637, 586, 656 | 2.02, 1.95, 1.86 | fail, pass, fail | 25, 4.4, 59 |
| after | 576, 524, 561 | 1.50, 1.60, 1.59 | fail, pass, fail | 160, 17, 90 |
| no named tenants | 451, 429, 486 | 1.33, 1.35, 1.36 | pass, pass, fail | 19, 6.6, 69 |

The first run of each build with tenants shed packets: 1,308 and 67. An instance cost 870 to 1,060 ns with tenants, and 740 to 840 without.
The three lookups that are left could be prefetched a batch at a time, as a flow's are. The map that they use has no way to prefetch, so that needs another map.

## Mixed sizes

`eighth` with packets of 64 bytes cost 309 to 414 ns in an instance and 135 to 177 in a switch, on family 25. With its own mix, which averages 346 bytes, it was 459 to 537 and 222 to 251.
That is about 0.9 ns for each further byte, which is copied several times. Nothing was changed.
