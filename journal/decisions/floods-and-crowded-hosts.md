# Floods with forged sources, and workers on crowded hosts

## The problem
The overload control was good in the simulator and poor on real processes. At fb25394a, `flood:udp` let as few as 0 of 200 open connections pass, and two audits shed packets at 1,000 a second for each worker.

That flood is no overload for a worker with a core of its own: it keeps one 20% busy. The case broke because its workers were short of a core.
To show that at will, both instances were put on one core with eight busy loops. Each reading sends 200 SYNs of a tenant, 200 to another VIP, and a segment on each of 200 open connections.
A packet counts if it comes out within 0.7 s. Each row is one run of seven readings, on a very busy machine.

| of 1,400 each | tenant's SYNs | SYNs to another VIP | open connections |
| --- | --- | --- | --- |
| fb25394a | 417 | 307 | 206 |
| with early forms of changes 1, 3 and 4 below | 370 | 60 | 364 |
| and of change 2 | 889 | 1,296 | 1,200 |
| with all five, nearly as they are now | 900 | 794 | 963 |
| under the flood of SYNs: fb25394a | 552 | 1,005 | 816 |
| under the flood of SYNs: all five | 1,276 | 1,077 | 1,327 |

**That is far from the target of 1%.** These workers had 1 to 4% of a core, and late packets were not told from lost ones. Under the scan, both builds passed everything.
With all five, a development build carried under half as many packets as the release build of fb25394a: 185,000 against 437,000, and 205,000 against 471,000. That was not traced.
The early form of change 2 allowed a whole window, to any packet lighter than half of the queue, and did better here.

## The causes, and what was changed
1. **A forged flood looked like many light senders.** The one server of the 200 connections was then the heaviest sender, and lost everything. Rare sources now count together, by protocol and destination, as far as they outnumber all other packets.
   To rank by destination outright had [failed before](room-for-bursts.md#what-failed), for the clients of a popular VIP.
2. **Deadlines that differ by 50 ms protect nobody from a worker that is away for longer.** Its window shrinks, stays full, and everything passes its deadline. A packet that is lighter than nine tenths of a long queue may now exceed the window by half.
   The ranking alone gained nothing, which was not expected.
3. **A worker counted as overloaded if its turns filled the clock,** even if they were nearly all waiting for a core and it finished its packets each time. Its measured speed then equalled its traffic, and its windows shrank to that.
   A worker that runs out of packets is now not behind. If packets wait in a switch all the same, it doubles its speed in each interval, up to what it does on a core.
4. **A worker that had time to spare served a whole burst of datagrams in one turn,** with no acknowledgement until the end. The switches take that for a stall, and give grace. This was found by reading, as the likely cause of the step's 217 ms on UDP. A turn now takes up 10 ms of packets at most.
5. **Counting senders cost more than accepting a packet:** 230 of 1,620 ns in the switches of an overloaded `harborline-udp`. Every waiting packet updated a sketch of 16 KB for its link. Now nothing is counted until a packet could be shed, and then 4,096 packets at most, twice in each turnover of the queue. That gain was not measured.

## What failed
| attempt | result in the simulator |
| --- | --- |
| To call a worker out of packets whenever its own queue is empty | Packets were still in its socket, or had come to a ring during a long pass. On a twentieth of a core they waited 858 ms. The driver must say that the sockets are empty, and the turn must be short. |
| To forget all waits for a core at once | 296 ms on a twentieth of a core, together with the fault above. |
| To let light packets exceed any window | The step through 200 switches took 210 to 226 ms, where it took 184 without. Their windows are a few packets each. It now takes a queue of over 1,000. Through 3 switches the step still rises from 166 to 182 ms. |
| To count 1,024 packets | Chance ranked 8% of a flood of 40 equal sources above the rest of it. |
| A deadline nearer to 100 ms for the lightest senders, to shorten the queue in `rescue` | The step through 200 switches took 200.2 ms. It was not run on real processes. |
| To keep a move's fixed share for as long as its source is behind | It did not help the race with uneven traffic, whose move is held up by a destination that is just full, and delayed a packet by 308 ms in another. |
| To answer a probe at once if nothing else of its switch is queued | No change to [moved-overload](../bugs/moved-overload.md): 265 ms both ways. Dropped. |

## Not mended
- **`rescue` breaks its 250 ms.** With changes 1 to 5, a development build took 255, 259 and 253 ms (seeds 71003 to 71005). A release build of fb25394a took 233 and 229 ms (71001, 71002), and did not take turns with it.
  Each of the three latest packets was sent 150 ms before the scale, so it had waited its whole deadline when the moves began. That fits [moved-overload](../bugs/moved-overload.md), and was not traced. The 99th percentile fell from 198 to 185 ms.
- A flood from outside that is under half of a queue, in a tier with no named tenants, costs light senders as much as itself.
- In `rescue`, moved flows wait behind the queue that came with them. A move may take 40% of a destination's time, and brings about 100 ms of its packets, so that is 40 ms. It is reasoned, and fits the 20 to 53 ms that were measured.
  The release shed those packets at once, which the rule of 50 ms now forbids.

## The scenario tests on a busy machine
Beside 12 busy loops on six cores, at nice -20, `rescue-small` failed both of its runs and `rescale-at-70` passed both. With `--real-time` all four passed, and no moved flow waited over 15 ms. The tests now ask for it.

## Review
- **The last moves crawled while their source shed.** The first moves fill the destination, which then gave 2% of its time to the copy. `with_uneven_traffic_the_move_or_the_overload_is_over_as_soon` passed or failed by chance.
  Each part now says whether packets are being shed for its source, and the destination then gives at least a quarter. With eight other seeds on each transport, the rescale ends within 550 ms of the 800 allowed.
  The price is that a destination over 75% busy may itself queue or shed during such a copy.
- **Change 2 had no limit on a packet's age,** so a light sender's packet could be numbered long after its deadline. It is now shed like any other. The floods above were measured before this.
  What remains is half of the windows' 30 ms: the steady bound rises from 150 to 165 ms. At most a tenth of the packets qualify, so to use all of that takes a flood of several times capacity.
- **Nothing else in the arithmetic explains `rescue`'s 20 ms more.** It offers only twice the capacity, and change 3 cannot raise a window above the worker's speed on a core, which it already has there. The builds differed, and the cause is still open.
- **[tenants-shed-first](../bugs/tenants-shed-first.md) was only half mended,** and stays open for a flood of many addresses.
- **A full worker in a large tier took as many datagrams as a busy one:** 191 to 196 for a thousand packets at 110% load, against 193 to 199 at 90%, and about the same without change 3. So `a_packet_takes_fewer_datagrams_once_its_worker_is_full` had passed by chance.
  A link now puts off a tail probe that an overloaded worker's next acknowledgement would precede. Five seeds give 168 to 178. The loss of such a datagram may be found 32 ms later.
  To keep the room for bursts from shrinking while the worker is behind gave 188 to 194, and was dropped.
- **A packet could be shed for a dead worker.** The stricter rule on idleness found that in seed 1000001900005096. Nothing is now shed once a worker has been silent for 50 ms.
- **A scale to 16 workers was followed by a needless rebalance** in two runs of six, since each worker's flows were tested at two standard deviations. The margin now grows with the number of workers, to 2.9 for 16.
