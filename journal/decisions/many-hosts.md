# One scenario on many hosts

On one machine the runner has one clock, starts every process and causes every fault. On many it has none of these.
[scenarios.md](../../crates/lab/README.md#on-many-hosts) says how such a run is made. One host, the *director*, takes the steps and
judges the run.

## Decisions

The alternatives here were only reasoned about.

**Each host runs its own share.** It reads the scenario and the list, and works out its processes and its shards. The
director could instead tell hosts what to start and kill. That would make `kill` and `pause` work, and would also make
every host something that runs programs at a stranger's word. So those steps are rejected, and faults come from outside.

**Evidence goes to the director as it happens.** Files merged afterwards would lose a dead host's last events, which are the
ones that matter. The nodes already dialled the runner, so they now dial it across the network.

**Clocks are bounded by probes.** Logical clocks in the tier's messages would prove the order of owners exactly, but would
change what is being tested and say nothing of a pause's length. A probe each 10 ms bounds each offset from both sides.
With a 2 ms round trip the error was 0.8 to 1.7 ms a host; with 115 busy hosts, up to 6 ms. What the bounds cannot order is
counted apart, as *undecided*, and neither hidden nor called a violation. One error for a host's whole run was too coarse: an 8 s partition
made it 4.7 ms, and left 534 and 1,016 changes of owner undecided. Now it grows only inside the partition.

**Outages are learned from the same probes, and the scenario says how many to expect.** Times given by whoever cut the power would
be by yet another clock; ours took effect 20 to 400 ms after they were asked for. Evidence alone would excuse any crash, hence the
count. Three hosts that lost power "together" did so over 100 ms, so the traffic's hosts probe too, and see their own links mend.

## Power and partitions

The hosts were virtual machines whose network is a tunnel that uses their own cores: 2 ms round trip at best, and probes that took
20 to 100 ms at times in every run. Processors differed between machines. Ten hosts of 8 cores ran 80 instances and 20 switches,
three ran the log and the coordinators, and four the traffic: 3 million flows, 1 Mpps, a 10 ms egress guard and a 40 ms hold
deadline. Every run is listed. None had a violation.

| scenario, seed | moves open at the power loss, and at the cut | 40 → 64 settled | longest pause | undecided | verdict |
| --- | --- | --- | --- | --- | --- |
| no faults, 12 s | | 0.48 s | 46 ms | 0 | pass |
| `host-faults` 1 | none (0.18 s early), 32 | 4.9 s | 25 ms | 534 | **fail**: the busiest instance had 1.29 times the mean |
| `host-faults` 2 | 13, 75 | 5.0 s | 40 ms | 1,016 | **fail**: the busiest instance had 1.29 times the mean |
| `log-power` 1 | 21 to 30 | 7.6 s | 27 ms | 0 | pass |
| *after the planner's fix* | | | | | |
| `host-faults` 1 | none (0.04 s early), 16 | 4.9 s | 25 ms | 364 | pass |
| `host-faults` 2 | 25, 73 | 5.0 s | 81 ms | 236 | pass |
| `host-faults` 3, no return of power | 76, 12 | 5.1 s | 43 ms | 0 | pass |
| `host-faults` 4, both over in 2 s | 20, 83 | 5.2 s | 40 ms | 76 | pass |
| `host-faults` 5, a coordinator's host cut | 73, 76 | 5.2 s | 40 ms | 216 | pass |
| `log-power` 2 | 41 to 45 | 6.0 s | 38 ms | 0 | pass |
| *with narrower excuses, and every pause held to 50 ms* | | | | | |
| `host-faults` 6 | 78, none (0.16 s early) | 5.0 s | 42 ms | 47 | pass |
| `host-faults` 7 | 79, 22 | 5.5 s | 48 ms | 371 | **fail**: 51.3 ms with the clocks' error |
| `host-faults` 8, both over in 2 s | 77, none (0.12 s early) | 4.8 s | 40 ms | 0 | pass |
| `log-power` 3 | 44 to 52 | 5.9 s | 46 ms | 0 | pass |

Where no move was open, the brackets say how much too early the fault came. The first two failures were the tier's. After the
deaths the leader planned afresh, weighed the heirs' empty slots at nothing, and left some instances with far too many. An
inherited slot now weighs what a usual one does. Load is still up to 1.43 times the mean just afterwards, since the planner cannot
know where the dead flows' successors will be busy.

The promised 50 ms is not safe on such a network. A source gives up at its deadline, but a release sent just before it still has to
arrive. Seed 7 failed for that, or for a stall, and stands as a failure. The 81 ms of seed 2 would fail today too; a probe took 71 ms
during one of its operations. Pauses whose destination a fault took lasted 4.3 s, until the heirs. Undecided changes came only in
runs with deaths. Probably they are heirs, which serve one hop after the commit; that was not checked.

## Harborline

115 hosts of 4 cores: 40 for the switches, 40 for the instances, 32 for the traffic. All runs have 12 million flows, 400,000 new ones a
second and 200 switches, on seed 10, once each. **It passes at no rate here**: at 5 Mpps the median host's slowest probe already took
about 80 ms, and `max_pause` is 50. The highest rate with no violation was 15 Mpps.

| Mpps | `egress_guard`, `hold_deadline`, `linger` (ms) | a link's window | lost | reordered | settled, up and down | pause, max | delay, max | probes lost |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25, as written | 0, 20, 8 | 128 KiB | 3,657,398 | 2,746 | replaced, 16.6 s | 64 ms | 11.0 s | 265 |
| 15 | 10, 40, 8 | 128 KiB | 76,014 | 92 | 6.7 s, 8.2 s | 70 ms | 1.3 s | 96 |
| 10 | 10, 40, 8 | 128 KiB | 1,049 | 1,812 | 1.7 s, 3.3 s | 59 ms | 0.32 s | 92 |
| 5 | 10, 40, 8 | 128 KiB | 0 | 0 | 2.7 s, 3.0 s | 53 ms | 0.24 s | 5 |
| 25 | 10, 40, 8 | 1 MiB | 4,981,098 | 30,222 | 3.8 s, 14.5 s | 67 ms | 0.94 s | 50 |
| 25 | 100, 250, 20 | 1 MiB | 33,396 | 0 | 4.2 s, 7.5 s | 172 ms | 0.40 s | 72 |
| 15 | 100, 250, 20 | 1 MiB | 0 | 0 | 4.1 s, 6.9 s | 175 ms | 0.32 s | 0 |

- **The losses are the network's.** In every run the switches got each datagram that was sent to them, and the instances processed exactly
  as many packets as the switches took: 810,832,277 in the first. No socket dropped any. They vanished between an instance and the
  traffic, where nothing resends, in the runs that lost probes too. The median host was about half busy.
- **The reorderings come of uneven paths**, as far as we can tell: they began with the moves, and ended once the guard was as long as
  the stalls. That is a limit of the design. Order beyond the tier's edge is bought with pause, and on this network one cannot have both.
- **The 11 s delay was the tier's.** With 200 switches a link's window is 128 KiB, and the busiest flow puts about 8 MB/s on one link, so
  it needs a round trip under 15 ms. Its backlog grew from the first second. The last three rows used a build whose least window is 1 MiB.
- **A 20 ms hold deadline is too short** for such a network: 2,500 moves aborted in the first run.
- Wrong guess: that a lower packet rate would unload the network. At 8 ms of linger nearly every link sends in every turn, so 5 Mpps made
  almost as many datagrams as 25. Only a longer linger helped.
