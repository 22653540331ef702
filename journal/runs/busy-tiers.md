# Busy tiers that should not shed, and the large faults

`scenarios/busy/` has seven tiers of 7 to 12 instances, with 0.8 to 2 Mpps of plain VXLAN and uneven traffic. The question was whether a worker that sheds there is really over its capacity, and whether a plan put it there.
**No plan was seen to overload its destination.** What was shed in the first runs began before any operation, or at ad4df48b. [The latest runs](#every-large-fault-with-the-profile) are at the end. Each cell below is one run with no trained profile, and gives the longest delay of a moved flow.

## As first written, on 32 cores of family 25

A plain packet costs a worker 1.9 to 2.7 µs there, so one carries about 400,000 a second. A thread of the runner carries about as many.

| scenario | ad4df48b | c7a89452 | why, for c7a89452 |
| --- | --- | --- | --- |
| `heavy-flows` | invalid, 8,793 shed | invalid, 33,679 shed | The busiest flow had about 150,000 packets a second, beside others of 100,000. Shedding began 0.4 s in, before the first scale, and ended as that began. One thread of the runner fell seconds behind. |
| `far-log` | 1,331 ms, 3,787 shed | 64 ms | The delays were of one next hop, and of all switches and workers, so they were the runner's. |
| `hot-worker` | 812 ms, 932,527 shed | 118 ms, 301,295 shed | One flow took 84% of a worker, which is a true overload. The autoscaler acted three times. |
| `late-switches` | 266 ms | 36 ms | Its only fault was the scenario's, which did not expect its first scale to be replaced. |
| `dying-leaders` | 1,538 ms, 20,397 shed | 104 ms | The delays were of one switch, while there was no leader. That run retransmitted 86,000 packets. **This is not explained.** The guess is that the busiest flow was being forwarded, and its retransmits filled its switch. |
| `lossy-pair` | pass, 35 ms | pass, 8 ms | |
| `bad-evening` | invalid | invalid | The runner again. |

The heaviest flows of `heavy-flows`, `far-log`, `hot-worker` and `bad-evening` were then made lighter, so that the runner can offer them and no worker is full. No limit changed, and `dying-leaders` is as it was, so its 104 ms stands as a failure.
The four first forms have since been put back beside them, as `scenarios/busy/*-heavier.toml`, and [have yet to pass](../bugs/heavier-busy-tiers.md).

| scenario | at first: `pps`, `flow_zipf`, heavy flows | now |
| --- | --- | --- |
| `heavy-flows` | 1,200,000, 1.1, 4 of 100,000 | 1,000,000, 0.9, 6 of 60,000 |
| `far-log` | 1,400,000, 1.0, 2 of 50,000 | 1,400,000, 0.9, 2 of 50,000 |
| `hot-worker` | 1,000,000, 1.2, none | 800,000, 1.05, none, with `target_busy` at 0.45 |
| `bad-evening` | 1,300,000, 1.1, 3 of 80,000 | 1,300,000, 0.9, 4 of 60,000 |

## As they are now, on 32 cores of family 26

| scenario | result |
| --- | --- |
| `heavy-flows` | pass, 4 ms |
| `far-log` | pass, 5 ms |
| `hot-worker` | pass, 3 ms. A second after the busy flows changed, the autoscaler relieved a worker that was 51% full, where the mean was 25%. The scenario does not demand that. |
| `dying-leaders` | pass, 9 ms |
| `bad-evening` | pass, 8 ms |

`lossy-pair` and `late-switches` were not run again, and none ran with `--fabric udp`.

## The rest of `make large-faults`

One run each on rings, on family 26, with c7a89452 and the cheaper reroutes. The first six ran two at a time, on 16 cores each. The three of `rescue` were not among them.

| scenario | result |
| --- | --- |
| `control-faults` | pass, 10 ms |
| `owner-faults` | pass, 32 ms |
| `switch-churn` | pass, 2 ms |
| `buffer-blowup` | pass, 31 ms |
| `eighth-leader-killed` | pass, 5 ms |
| `eighth-log-frozen` | pass, 22 ms |
| `harborline-killed` | **fail,** 67 ms, with no packet lost or wrong |
| the same, with [the fix for spills](../bugs/failover-spills-rings.md) and larger moves | **fail,** 71 ms, likewise |

Both failures came 2.3 to 2.4 s after the instance was killed. In the second, every packet's delay rose three times within 250 ms. That fits the fence and the naming of successors, at each of which 200 switches write their
tables at once, and the successors' announcements, for each of which a switch looks through all that it has stored for the dead worker. They have since been [traced, and the writes spread](../decisions/staggered-fence.md).

## Every large fault, with the profile

**`make large-faults` has not passed as a whole.** These are all the later runs on family 26, built with `make build`, one at a time on 32 cores. None doubled, reordered, remapped or corrupted a packet.
c4185edd had [a change that made every TCP flow dear](../bugs/small-mss.md), and c2aeeec7 is the same without it. Shedding is expected only in the three of `rescue`.

| scenario | links | build | seed | verdict | moved flows' longest, ms | shed | stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bad-evening` | rings | c2aeeec7 | 1799586382 | **fail** | 322 | 259,490 | 1 |
| `bad-evening` | rings | c2aeeec7 | 1799586382 | **fail** | 216 | 16,426 | not read |
| `bad-evening` | UDP | fa01eda0 | 1799581668 | pass | 6.9 | 0 | 1 |
| `buffer-blowup` | rings | c2aeeec7 | 1799586678 | pass | 10.5 | 0 | 0 |
| `buffer-blowup` | UDP | fa01eda0 | 1799581719 | pass | 32.6 | 0 | 4 |
| `control-faults` | UDP | fa01eda0 | 1799581898 | pass | 4.4 | 0 | 0 |
| `dying-leaders` | rings | fa01eda0 | 1799581433 | pass | 7.1 | 0 | 1 |
| `dying-leaders` | UDP | fa01eda0 | 1799582886 | pass | 7.0 | 0 | 0 |
| `eighth-leader-killed` | UDP | fa01eda0 | 1799581697 | pass | 3.8 | 0 | 0 |
| `eighth-log-frozen` | UDP | fa01eda0 | 1799582144 | pass | 5.6 | 0 | 2 |
| `far-log` | rings | c2aeeec7 | 1799586434 | **fail** | 513 | 48,114 | 0 |
| `far-log` | rings | c2aeeec7 | 1799586434 | **fail** | 188 | 73,939 | not read |
| `far-log` | UDP | fa01eda0 | 1799582911 | pass | 7.0 | 0 | 0 |
| `harborline-killed` | rings | c4185edd | 1799584472 | **invalid** | 8,752 | 12,042,871 | 9 |
| `harborline-killed` | rings | c4185edd | 1799584527 | **invalid** | 3,568 | 4,752,191 | 3 |
| `harborline-killed` | rings | c2aeeec7 | 1799585994 | pass | 52.4 | 0 | 3 |
| `harborline-killed` | rings | c2aeeec7 | 1799586036 | **fail** | 74.2 | 736 | 3 |
| `heavy-flows` | rings | c2aeeec7 | 1799586452 | pass | 4.4 | 0 | 0 |
| `heavy-flows` | UDP | fa01eda0 | 1799582927 | pass | 5.1 | 0 | 0 |
| `hot-worker` | rings | c2aeeec7 | 1799586413 | pass | 3.6 | 0 | 0 |
| `hot-worker` | UDP | fa01eda0 | 1799582203 | pass | 3.7 | 0 | 1 |
| `late-switches` | rings | fa01eda0 | 1799581457 | pass | 6.7 | 0 | 0 |
| `late-switches` | UDP | fa01eda0 | 1799583071 | pass | 9.4 | 0 | 0 |
| `lossy-pair` | rings | fa01eda0 | 1799581481 | pass | 32.5 | 0 | 1 |
| `lossy-pair` | UDP | fa01eda0 | 1799583095 | pass | 6.9 | 0 | 0 |
| `owner-faults` | UDP | fa01eda0 | 1799581940 | pass | 19.6 | 0 | 2 |
| `rescue` | rings | c4185edd | 1799584849 | pass | 11.7 | 3,951,557 | 0 |
| `rescue` | UDP | fa01eda0 | 1799581638 | pass | 11.8 | 3,710,743 | 0 |
| `rescue-destination-killed` | rings | c4185edd | 1799584914 | pass | 13.6 | 3,873,303 | 4 |
| `rescue-destination-killed` | UDP | fa01eda0 | 1799582167 | pass | 11.6 | 3,680,960 | 0 |
| `rescue-leader-killed` | rings | fa01eda0 | 1799581404 | pass | 10.1 | 3,546,943 | 1 |
| `rescue-leader-killed` | rings | c4185edd | 1799584881 | pass | 16.0 | 4,081,573 | 11 |
| `rescue-leader-killed` | UDP | fa01eda0 | 1799582857 | pass | 9.5 | 3,691,912 | 0 |
| `switch-churn` | rings | c2aeeec7 | 1799586700 | pass | 8.1 | 0 | 0 |
| `switch-churn` | UDP | fa01eda0 | 1799582116 | pass | 2.6 | 0 | 0 |

The shortened `harborline-killed` also passed once under `perf`, and the whole one [failed twelve runs of twelve on family 25](../decisions/failover-on-a-full-host.md).

### The failures

- **`harborline-killed` at c4185edd** could not carry the rate, because of that change. In the first run 471,916 more packets were lost than the switches named as shed. The runner's own sockets had dropped 2,563 datagrams, so the run is invalid, and those losses were not traced.
- **`harborline-killed` at c2aeeec7** failed once in two. A packet took 63 ms more than usual at the failover, as on family 25. That run also shed 736 packets before its measured traffic began, which **was not traced.**
- **`bad-evening` and `far-log` on rings, at c2aeeec7,** shed and delayed packets, also while no operation ran. For seconds at a time the median delay was 4 ms and not 1, which fits waits for a core.
  To check that, both ran again on the same seeds beside `top`, and both failed again. A compiler that should not have been running then took up to 29 cores, and time was stolen too.
  So the second pair was not on an idle machine. The first pair probably was not either, but nothing recorded that.
  A third pair, on seeds 131184672 and 388782024, ran by mistake beside two small tiers under a flood. `bad-evening` shed 580,155 packets, and `far-log` failed with 52 ms. So a few busy neighbours are enough to make such a tier shed, as in [crowded-rescale](../bugs/crowded-rescale.md).
  On idle cores, with the first seeds, neither shed anything. `far-log` passed, with 6 ms. **`bad-evening` still failed,** with 78 ms. That run had 3 s stolen, and the runner itself sent 65 ms late, but it was not traced.

### What has no result

`control-faults`, `owner-faults`, `eighth-leader-killed` and `eighth-log-frozen` have not run on rings since the table before this one. `make large-faults` also runs `harborline-killed` by UDP, which was not tried:
32 cores carry about 10 Mpps that way, and it offers 25. The 104 ms of `dying-leaders` on family 25 did not recur on family 26, and is still not explained.
