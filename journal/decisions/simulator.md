# The simulator, and what it found

**The problem.** The model checks the rules, and scenarios check a few runs of real processes. Neither runs the
real code through the millions of orderings that faults can give. `crates/sim` does: the production switch, worker
and coordinator, with real slots and packets, on one thread, with a seeded network, clocks and log.

    cargo run --bin simulate seeds 100000
    cargo run --bin simulate replay 3532 --detail messages

A run starts a small tier, and strikes it with faults for 3 to 9 leases, while an operator keeps starting, replacing and
cancelling operations. Then the tier is healed, and must settle, complete an operation, open a connection in every slot, and
account for every packet. From seed 10⁹ on the operator also does *chores*, such as SIGTERM and changes of configuration, from 2 × 10⁹
to 10¹² switches are added, terminated and removed, and from 10¹² on the tier has few ports. A seed's run changes with the code, so those below are of their day.

The first run of 100,000 seeds took 1.8 billion steps and 26 minutes of CPU on a loaded machine. It reached each of
the 42 rare situations that we count, its *branches*, in at least 455 seeds, and two seeds failed: defects 8 and 9 below.

## Choices

- *Our own event loop.* turmoil and madsim simulate a Tokio runtime, and the machines have none (reasoned).
- *A rightful owner, not a comparison of workers.* The simulator works out who should own each slot. That changes only when the
  log names an heir or a source releases, and no other worker may be willing to serve the slot. That fails at the first wrong
  step, and not only if two overlap.
- *Excuses are chained.* A loss is excused only by its switch's crash or its slot's heir; an heir only by an expiry;
  a fence only by faults that could part that worker from both the leader and the switches. Three runs in ten strike
  only the control plane or only the switches, so that few excuses apply.
- *Aimed faults.* Some faults wait for a given moment of a move, and strike a node when it has sent only part of that turn's
  output. That was not enough: in 20,000 seeds a packet of an old lineage met a worker in 22, and a leader that believed a fenced
  source survived 6,000. With six scripted series of several faults each, the first is reached in about 500 and the second is
  caught within 300.

## Defects of the machines

None broke one owner, or doubled or remapped anything. The seeds are in `crates/sim/tests/failed-seeds.txt`.

1. **A hold dropped what did not fit, and did not abort** (seed 1621). It aborted at three quarters full, so a packet
   larger than the rest was left to its switch, whose store then filled and dropped. Now the first packet that does
   not fit ends the move, and is processed.
2. **A backlog never cleared** (3545). Packets out of turn shared the move buffer. With a small one, each round of
   resends got only as far as its first reordering, 15 times a second. They now always have 256 KiB.
3. **The same again, with a larger backlog** (15549). Its far end took all the room. A packet that is nearer its
   turn now evicts a later one.
4. **Moves that shared a small buffer aborted together for ever** (17891). Only the one that overflows does now.
5. **A worker was fenced after it had thawed and was serving again** (3532). The last lease sent before the freeze
   counted as one that it could not hear. Deafness now counts from when it says that it has no lease, and it reports
   a regained lease at once.
6. **The egress guard ran while its source was stalled** with the last packets unsent, and the destination overtook
   them (17259, one seed in 20,000, and only when copying while serving). It now runs from the confirmation.
7. **A connection that reopened on a retired address was refused** though other addresses had room (14000).
8. **A late switch lost packets with only the control plane at fault** (94379, one seed in 100,000). Its warning that
   its store was filling went to the old owner, and the hold was at the new one. The warning is now forwarded.
9. **A small store filled while its acknowledgements gathered** (23519). A worker that gets the warning now sends them at once.

Packets' numbers now start 32 short of wrapping, so nearly every run, real or simulated, sees them wrap.

## Where the simulator was wrong

- A SYN that is seconds late opens a second connection, whose ends disagree with the tier (17, 947, 32929). Such a
  flow is still checked for doubling and order, but may be refused, and if it is TCP, lose packets.
- A fault while the tier starts can keep a switch from ever learning of a worker, which explains a fence (299), but only
  that of a worker with no slots.
- It took the last coordinator to hear of its election for the leader (5793), and counted losses while a packet was
  on its way to the next hop (9902).
- It met every attempt at a move with 500,000 packets a second in one slot, and demanded that the move finish with a
  buffer of 1 or 16 KiB (87). Promise 5 demands the abort. After healing, only a tier with the default buffer gets that burst.
- Sending a turn's packets after its messages was planted as a defect, and did no harm in 3,000 seeds: the release
  comes a turn later anyway. It was taken out.
- It took a switch's joining for its return, though the process had given up and exited while its request was held up (3000000732).
  Such a switch is listed and dead, and like any dead one it prolongs a quarantine. A review replayed the seed and agrees: the tier cannot tell this from a crash just after joining, which was always excused, and only the quarantine's end is put off.

## Can it fail?

Eight planted defects (`--defect`) are tests. Besides, 33 one-line mutations of `crates/protocol` were run by hand, on 6,000 seeds
at most each. Eight survived at first; copying while serving and two more checks caught five of them. Two of the rest
are safe: believing a destination that was never asked, and a leader that takes its own late write for a rival's.
The last is a real gap: no seed has a late acknowledgement meet a link that was reused with its numbers reset.
Three were caught by only one or two seeds in 6,000, so run many more than the sample after changing leases.

Two later changes blunted it, and planted defects showed by how much:

- Seed 918000154 had a UDP flow end and open again with the same port, unseen, and a reply from before was rightly refused. The first excuse for that took any renewal near
  the timeout for such a reopening. It passed a worker that refuses every old reply, in `a_reply_that_waits_for_over_four_leases_passes_if_its_flow_has_lived_on`.
  The excuse now needs the flow to have been idle for four leases beyond its timeout.
- When each source port got a way of its own, these were a quarter to all of the drawn length, so long paths grew rarer. With a source that waits only 8 ms for its markers,
  67 of 3,000 seeds reordered with one length for all ports, and 44 with those. Each way is now spread over the whole range, and 93 do.

## What it does not cover

Resets from the hosts, two live processes with one name, and a log that loses writes. A worker that
freezes between its poll and its sending can send a dead flow's last packets after its heir has begun. No check
before sending can close that window, so the checker allows it.

## The run at 6e8f1aa

| from seed | seeds | steps | minutes of CPU | failed |
| --- | --- | --- | --- | --- |
| 0 | 100,000 | 1.8 billion | 17 | 15 |
| 10⁹, with an operator's chores | 10,000 | 189 million | 2 | 0 |
| 10¹², with few ports | 10,000 | 284 million | 10 | 1 |

So it is not clean. No seed had two owners, or a packet doubled, reordered or remapped. There are two cases:

- **A fence that no fault explains**: 26407, 29207, 29510, 35713, 43246, 43540, 49114, 50975, 51997, 70773, 77229, 95519,
  95567, 98648 and 1000000007838. A tier's first slots go to a worker whose table stopped just after it joined. It never
  serves them, and is fenced, so no flow ends. In 26407, which was read in full, it knew no switch that could renew its
  lease. A move already waited until its destination knew the switches, but the first deal of the slots did not. Since 5ad264e it does, and
  of the 100,000 from 0 only 55276 fails.
- **A switch's store filled with only the control plane at fault**: 55276. No slot was held. Over 1,600 packets came within
  a millisecond to a store of 128 KiB; the log had raised that to 64 MiB, and the fault kept the news from the switch.
  The check was wrong: the store was full 0.2 ms after the worker first heard that it was half full, and no bounded store
  can take every burst. The check now allows a full store if half of what the switch holds came within one round trip. With a switch that
  never warns that its store is filling, the old check and the new fail the same one seed of 60,000.

Later, 50512 fenced an heir with no fault to explain it. That worker had heard nothing from the leader since before the switches joined.
A spare is now an heir only if it knows the switches, and they [need not know it](stranded-workers.md#a-worker-that-is-too-new-for-a-switch). Two scripted races show it.

Each branch was reached in this many seeds:

| branch | from 0 | from 10⁹ | from 10¹² |
| --- | --- | --- | --- |
| `Flipped` | 93,693 | 9,478 | 9,506 |
| `AbortedAtDeadline` | 10,103 | 1,014 | 1,252 |
| `AbortedForBuffer` | 9,888 | 953 | 666 |
| `AbortedForRoom` | 7,597 | 722 | 649 |
| `AbortedAsStalled` | 10,261 | 1,819 | 3,047 |
| `AbortedWhenAsked` | 50,231 | 3,995 | 5,994 |
| `AbortedForFence` | 31,569 | 2,829 | 3,147 |
| `InstalledInParts` | 1,289 | 184 | 0 |
| `CaughtUp` | 942 | 140 | 4 |
| `ProofByMessage` | 89,615 | 9,161 | 8,383 |
| `ProofByPacket` | 108 | 21 | 5 |
| `ProofByTable` | 3,784 | 368 | 145 |
| `DestinationAsked` | 29,800 | 2,642 | 2,961 |
| `FlippedFromFenced` | 734 | 67 | 74 |
| `FlippedToFenced` | 586 | 66 | 74 |
| `BothPartiesFenced` | 17,158 | 1,662 | 1,890 |
| `ReleaseRolledBack` | 6,513 | 651 | 721 |
| `ThereAndBack` | 61,085 | 4,602 | 4,745 |
| `Inherited` | 46,820 | 4,480 | 4,677 |
| `InheritanceMoved` | 33,798 | 3,383 | 3,756 |
| `FencedAlive` | 22,448 | 2,082 | 2,173 |
| `LeaseLapsedUnfenced` | 16,682 | 1,462 | 1,543 |
| `LeaderChangedMidMove` | 22,206 | 2,250 | 2,526 |
| `LateCommit` | 17,120 | 1,832 | 1,905 |
| `SnapshotRead` | 9,754 | 970 | 1,240 |
| `OperationReplaced` | 77,483 | 6,444 | 7,241 |
| `OperationCancelled` | 36,097 | 3,082 | 3,643 |
| `Reconfigured` | 71,441 | 9,460 | 9,465 |
| `CrashedMidSend` | 6,041 | 645 | 623 |
| `FrozeMidSend` | 8,404 | 907 | 762 |
| `PacketForwarded` | 93,578 | 9,472 | 8,945 |
| `PacketResent` | 56,630 | 5,543 | 5,229 |
| `OldLineagePacket` | 3,185 | 297 | 164 |
| `OldSwitchPacket` | 1,435 | 108 | 90 |
| `NumbersWrapped` | 94,401 | 9,345 | 9,949 |
| `NoRoomToWait` | 404 | 34 | 26 |
| `StoreFull` | 2,385 | 219 | 127 |
| `TableFull` | 21,051 | 1,751 | 2,077 |
| `PortsFull` | 400 | 18 | 952 |
| `Quarantined` | 46,461 | 4,437 | 4,300 |
| `DeadFlowReset` | 38,347 | 3,624 | 2,809 |
| `PortReused` | 4,597 | 400 | 8,285 |
| `SpilledOnceLogged` | 1,746 | 147 | 7,418 |
| `SpilledUnlogged` | 556 | 45 | 2,280 |
| `HeirUsedCleanHalf` | 35,739 | 3,230 | 2,359 |

## Many changes at once

Markers, changing voters, histories, the new hold-downs and shedding were built side by side, and each was clean on some tens of thousands of seeds of its own.
Together they were not. Each row is on fresh seeds, from all six ranges that do not overload workers unless it says otherwise.

| commit | seeds | failed | causes |
| --- | --- | --- | --- |
| `d9a8c00` | 597,400, of which 8,400 overload | 61 | most were packets [left to the switches](next-hops.md#wrong-guesses) during a wait for markers; the rest are told of in [next-hops](next-hops.md), [voters](voters.md) and [overload](overload.md) |
| `6026c4f` | 136,000 | 4 | [new voters that were ready too soon](voters.md#ready-before-anyone-had-its-vote) |
| `c575153` | 248,000 | 4 | one more of those; and three in which `hold_deadline` was raised during a hold, and added to a wait that had been settled under the old one |
| `41e1af9` | 167,000 | 0 | |
| the same product | 50,000 with one-sided UDP or few ports, under a stricter check of late replies | 0 | |
| `41e1af9` | 2,400 that overload | 1 | a packet took 269 ms, where 250 is allowed: not mended |

The last defects came in one seed of 50,000 or so, so a clean 167,000 does not show that there are no more.

**A seed is a poor regression test.** Any new datagram or draw makes it another run, so most of `failed-seeds.txt` no longer replays what it once found. Each defect
therefore has a race as well. A few races lean on their seed in the same way, and fail if start-up shifts by a little. One of those,
`what_piled_up_in_a_frozen_workers_socket`, then saw 52 packets in a millisecond against its limit of 40, which may be a real burst.

## With rings and small bundles

Five seeds showed four defects. Each has a rule test that fails without its fix, and the first and third have a race too.

| seed | what happened | cause | fix |
| --- | --- | --- | --- |
| 1000002072001110 | a switch dropped a packet, and counted it | The store's limit was lowered during a hold, and the rest of it filled before the hold could end. | A lowered limit comes down only as far as leaves each link a quarter full (`1a096a5`). That replaces a grace of 50 ms (`59c203f`), which left out the limit for all links. |
| 1000000072000242 | 53 ms | A request to resend reached the switch before it had looked in the ring, and so missed a packet that was then parked. | The request takes effect after the next look (`6612e7d`). |
| 1000003072001274 | 50.2 ms | A release's forwards overflowed the destination's socket, and the flip was late. Parking alone lasted as long as the bound. | It lasts 40 ms and a broadcast's gap, counted from the look before (`6612e7d`). |
| 3082002990, 500082005993 | 62 and 54 ms | A worker with no room evicted the highest number. Where numbers wrap, as they do after a slot's first 32 packets, that is the near end of the backlog. | It evicts the last in the line (`ceb6141`). |

A wrong guess at the last was that each resend overflowed the socket again. Resending in bursts made both seeds pass, but a race that was written for that cause passed without it too, so it was not kept.

The gap between broadcasts grows with the tier. From about 40 members on, a packet whose forward is lost, and whose flip is late too, is still parked for over 50 ms.

| commit | seeds, half of them on rings | failed |
| --- | --- | --- |
| `6612e7d` | 96,000 | 3: the two above that wrap, and 1000082005986 |
| `6612e7d` | 2,000 that overload | 19, all `ShortQueue` |
| `ceb6141` | 96,000 | 2: 1000002083002910 and 1000083000494 |
| `ceb6141` | 2,000 that overload | 41, all `ShortQueue`: 22 on UDP and 19 on rings. In two, a store filled. |
| `759227e` | 24,000 | 0 |

None doubled, reordered or misdelivered a packet, or lost one that had been accepted. Three broke `NotRefused` after long faults. The checker was left as it is. Two were [mended later, and the third was not](ages.md#three-refusals).

- **1000083000494.** A request for a lease took 0.49 s, and its reading of the switch's clock replaced a better one. So a packet seemed over half a second older, and an heir
  refused it as if in quarantine. An age may be a second too great, but the checker allows half of that. A slow reading could be narrowed by the one before it.
- **1000002083002910 and 1000082005986.** A switch was frozen for over four leases. A UDP flow ended, and a late packet opened it again with the same port. A reply from before that was refused,
  as it must be, though it had itself waited for under four leases. In the first, the flow's end may have come too soon: a worker stops waiting for a switch that has been silent for four leases, where it could stay that far behind.
  The second no longer replays from `759227e` on.

1000001971000221 once took 53 ms under overload, in a tree that was never committed. It passes at all ten commits that were tried from around that time, and its cause is not known.

## Wider seeds

The ordinary seeds could not have found most of the bugs of long faults, of DNS or of slow links. The seeds from 10¹⁶ on draw more, and leave the draws of those below as they were.
To any seed, add 10¹⁶ times the sum of the kinds that you want. So `simulate seeds 1000 --from 30000000000000000` has long faults and queries.

| kind | draws |
| --- | --- |
| 1 | two faults at once that outlast a UDP timeout and four leases, by up to 16 more, and flows that outlast them |
| 2 | DNS queries and pings, most to one server. No death cuts their hold-down short. |
| 4 | TCP connections from the port of one that has closed, with numbers near the old ones or far from them |
| 8 | a link of 200 or 1,000 Mbit/s to each node, with a queue of 32 or 150 KB |
| 16 | a last death beside one other fault, after which every slot must be served within five seconds |
| 32 | 10, 40 or 200 switches |
| 64 | surges of 41 to 119% |
| 128 | workers with half or three quarters of a core |
| 256 | no drift between clocks |

A flow counts as alive from when its packets reached a switch's socket, however much later they were read. One that a full socket dropped, or that died with its switch, does not count.
These are not drawn: a port that is reused after a reset or while its last connection seems live, DNS to a VIP, and a rate on the way to a next hop.

All sweeps are on UDP unless they say otherwise.

| product | kinds | seeds | failed | causes |
| --- | --- | --- | --- | --- |
| `71d2bfd` | 1 | 3,000 | 34 | Of those that were traced, [silent-switch](../bugs/silent-switch.md), since mended for UDP, and [faster-owner](../bugs/faster-owner.md). |
| the same | 2; 2 with few ports; 4 | 3,000; 1,000; 2,000 | 0 | |
| the same | 16 | 1,500 | 4 | [mute-leader](../bugs/mute-leader.md) |
| `54e1a29` with the fix of silent-switch | 1 + 2 | 2,000 | 17 | faster-owner, and the next row's |
| the same, and a tenth on the lag | 1 + 2 | 4,000 | 7 | [drifting-ages](../bugs/drifting-ages.md); four were traced |
| `54e1a29` with the fix of silent-switch | 1 + 2, lopsided, with switches that come and go | 1,000 | 4 | three delays, of which two were traced to [last-voters](../bugs/last-voters.md); one refusal was not traced |
| the same | 8 | 1,000 | 16 | [move-burst](../bugs/move-burst.md); one was read packet by packet |
| the same | 128 | 100 | 24 | [shared-destination](../bugs/shared-destination.md) |
| `6c5ab9d`, with mute-leader mended and a tenth on the lag | 1 + 2 + 4 + 256 | 3,000 | 2 | the checker's error, below |
| the same | the same, lopsided, with switches that come and go | 1,500 | 3 | last-voters twice; a third looks like the checker's error |
| the same | the same, with chores, on rings | 1,500 | 2 | [unrouted-answer](../bugs/unrouted-answer.md); in the other, packets were also kept back, for 70 ms, behind a switch that was late with its table |
| the same | 16; 2 + 4 | 3,000; 2,000 | 0 | |
| `6c5ab9d`, with all three mends | 1 + 2 + 4 + 256; the same with few ports | 2,000; 200 | 0 | |
| the same | 2 + 4 + 16, lopsided, on rings | 600 | 0 | |
| the same | 64 | 300 | 0 | |
| the same | 32 | 1,000 | 1 | [reordered-link](../bugs/reordered-link.md) |
| `f93251d`, with all three mends | 1 + 2 | 3,000 | 3 | refused replies, not traced; one of these seeds had shown drifting-ages |
| the same | 128 | 100 | 24 | 23 delays, as before, and one full store that was not traced |
| the same | 64 | 1,500 | 0 | |
| `b06c0f9d`, with all three mends | 1 + 2 + 4 + 256; the same on rings | 6,000; 4,000 | 1; 1 | one tier, 2630000000000013046. One of its two switches restarted with no leader, and so [could not join](../bugs/leaderless-switch.md). No worker had a lease, as in last-voters. |
| the same | 2 + 4; 16 | 8,000; 4,000 | 0 | |
| `6604b81c` with the fix of [drifting-ages](../bugs/drifting-ages.md) | 1 + 2 | 4,000 | 0 | |
| the same | 1 + 2, lopsided, with switches that come and go | 1,500 | 6 | five delays, which are the same without the fix and were not traced; one refusal, from what is left of drifting-ages |
| the same | 1 + 2, with few ports | 500 | 2 | what is left of drifting-ages |
| that, with the last readings of silent switches | 1 + 2; the same with few ports | 2,000; 500 | 0 | |
| the same | 1 + 2, lopsided, with switches that come and go | 1,500 | 5 | delays, as many as before, and not traced |

No seed had two owners, or an accepted packet that was lost, doubled, reordered or given to the wrong client. That is about 60,000 seeds, and not the 100,000 on each transport that were wanted.
`--test seeds` samples two mixes that thousands of seeds have passed: 2 + 4, and 16. Long faults, slow links, many switches and shared cores meet open bugs, whose marked tests stand for them. Kind 64 has had too few, and is slow.

**Where the checker was wrong.** It kept a closed connection's public port for it, though the client had begun its next connection from the same port, and had been given another since that address was retired.
The old one is over then. Its hold-down is still checked.

**Review.** That excuse began as soon as a switch had accepted the next SYN. A review narrowed it to when the tier has opened the next connection. With that, 3,000 seeds of 1 + 2 + 4 + 256 passed, in which a stranger got such a port twice, and so did 1,700 of kind 4.
No ordinary seed can use the excuse, since each flow there has a client of its own. And 636 ordinary seeds, from nine ranges, gave the same verdicts, and the same sums of steps and of branches, just before the wider draws were added and just after.
A second reader found, by reading, that the narrowing only takes an excuse away, and that what is left cannot hide a port handed out twice. A client's port is used again only after both ends have closed and no packet is left anywhere.
If the next connection keeps the public port, a stranger is judged against that one. If it gets another, the old one's hold-down is judged first, and is not excused.

## Fresh seeds at c11fecbb

27,850 on UDP and 24,650 on rings, of which 19 failed. That is still not the 100,000 on each. A core runs about 21 ordinary seeds a second, 10 wider ones, 5 with few ports and 3 that overload.

| seeds | on UDP | on rings | failed |
| --- | --- | --- | --- |
| from 8.1 × 10⁹, with chores, switches that come and go, and the autoscaler | 20,000 | 20,000 | 3 |
| with few ports; that overload | 300; 150 | 300; 150 | 0 |
| kinds 2 + 4 + 16, lopsided | 4,200 | 2,200 | 7 |
| kinds 1 + 2 + 4, with chores, and most with 256 | 3,200 | 1,500 | 6 |
| kinds 1 + 2 + 4, with switches that come and go | 0 | 500 | 4 |

None had two owners, or a packet that was doubled, reordered, remapped or given to the wrong client.

| cause | seeds |
| --- | --- |
| An heir that heard no coordinator, named just after a change of configuration: a new case of [late-heirs](../bugs/late-heirs.md), and mended | 1000008140001603 |
| A switch that was listed and exited before it had a table: [kept-udp](../bugs/kept-udp.md) | 8110001141, 8110001933, 220000508300000584, 220000508300000963 |
| What is left of [drifting-ages](../bugs/drifting-ages.md) | 221000508400000117, 70000001840000586, 70000001840000611, 2630000001820000298, 2630000001820000517, 2631000001830000401, 2631000001830001396 |
| [last-voters](../bugs/last-voters.md). The leases stayed lapsed under a new leader, until the switches were back or forgotten. | 71000008300000047, 71000008300000167, 71000008300000173, 71000008300000485 |
| A switch that could not finish resigning had not exited 12 s after the healing. It overstayed its own bound, and the simulator timed that by the wrong clock: [late-exit](../bugs/late-exit.md), and mended | 220000508300000558, 220000508300000704, 220000508300000710 |

## Fresh seeds at 6a037dc9

100,000 on UDP and the same 100,000 on rings, from 8.5 × 10⁹: with chores, switches that come and go, and the autoscaler. None was of the wider kinds, had few ports or overloaded a worker.
**Eleven failed**, so they are not clean. None lost a packet, had two owners, or doubled, reordered, remapped or misdelivered one.

| cause | seeds |
| --- | --- |
| A switch that was stopped as it joined stayed listed: [kept-udp](../bugs/kept-udp.md). Only the first was traced in full | 1000008500003286, 1000008500030922, 8500048541 |
| A switch stayed for its vote under a leader: [last-voters](../bugs/last-voters.md) | 1000008500025500 |
| A switch that was stopped as it joined, and frozen, exited late: [late-exit](../bugs/late-exit.md). By their transcripts, which were only skimmed | 8500076455, 1000008500076455, 1000008500038191, 1000008500068592, 8500095786, 1000008500095786 |
| A new bug, [stale-join](../bugs/stale-join.md) | 1000008500052672 |

## The other kinds at 9109b9fe

**A run now goes on past a lesser failure**: a delay, a late heir or exit, a refusal, a fence, unfair shedding, or a drop at a switch's door. It reports the worst first, and the first of each other kind after it.
A hang still ends a run, and losses are not judged then. No seed below hung.

**Three excuses were narrowed.**

| excuse | it was | it is |
| --- | --- | --- |
| a reopened flow | for good: any loss, reset or remap of TCP, its port, the port's hold-down, and any refusal of a UDP server | only the packets that arrived before its ends agreed again, by a new handshake or a reply to the new binding. Ports and hold-downs are always judged, and only a SYN after a FIN may remap. |
| a reply to a port's next client | any reply, once its flow had another port | only one that came too late for the flow on that very port |
| a swamped store | a burst in any slots of the switch | a burst in the dropped packet's own slot |

They hid nothing that these seeds showed: the remap and the refusals were of flows that had never been reopened, and 50 full stores failed under the old excuse too.
`a_connection_that_was_opened_twice_is_judged_again_once_it_has_shaken_hands` in `crates/sim/tests/races/remaps.rs` shows a planted defect in such a flow being caught.

33,636 fresh seeds ran, in a release build that checks for overflow, and 205 failed. That is thousands of some kinds, and only hundreds of the slow ones.
The first 8,772 ran before UDP's part of the first excuse was narrowed. The last 15,892 had the fix of [early-packet](../bugs/early-packet.md), and [clean ports](../bugs/drifting-ages.md#review), which have since been undone.

| kinds | from | on UDP | on rings | failed |
| --- | --- | --- | --- | --- |
| 1 + 2 + 4 | 1.3 × 10⁹ | 1,900 | 1,900 | 1 remap, 4 refusals, 1 delay |
| the same, lopsided, with switches that come and go | 5.093 × 10¹¹ | 1,140 | 1,140 | 1 refusal, 8 late exits, 1 delay |
| the same, with few ports | 1.0093 × 10¹² | 380 | 380 | 0 |
| the next seeds of those three, in a trial build where every run loses its log | | 1,700; 1,020; 340 | as many | 0; 14 late exits; 0 |
| 1 + 2 + 4, overloading | 1.984 × 10⁹ | 160 | 160 | 0 |
| 2 + 4 + 16, lopsided, with switches that come and go | 5.093 × 10¹¹ | 1,900 | 1,900 | 3 late exits |
| 2 + 4, with few ports | 1.0094 × 10¹² | 720 | 720 | 0 |
| 8 | 1.3 × 10⁹ | 1,600 | 1,600 | 28 full stores, 7 delays of 50 to 56 ms |
| 1 + 2 + 4 + 8 | the same | 950 | 950 | 14 full stores, 1 refusal |
| 32; 1 + 2 + 4 + 32 | the same | 720; 128 | 700; 128 | 0 |
| 64 | the same | 700 | 700 | 0 |
| 128 | the same | 320 | 320 | 112 delays of 250 ms or more, 10 full stores |
| few ports | 1.0093 × 10¹² | 2,100 | 2,100 | 0 |
| overload | 1.983 × 10⁹ | 1,050 | 1,050 | 0 |

None had two owners, or an accepted packet that was lost, doubled, reordered or given to the wrong client.

| failure | cause |
| --- | --- |
| the remap, in 70000001300002290 | A new bug, and mended: [early-packet](../bugs/early-packet.md). |
| the refusals | [drifting-ages](../bugs/drifting-ages.md), in 6 of 6,700 seeds with long faults. All six passed with clean ports, and none of 8,480 more refused an answer. But those gave late answers to other clients, which this checker excuses, and were undone. |
| the late exits | [late-exit](../bugs/late-exit.md). Each came 0.3 s after a switch woke. |
| the two delays with long faults, in 70000001300002227 and 70000509300002043 | Half of the switches were down, or [could not join](../bugs/leaderless-switch.md), while no coordinator led. |
| the full stores, and the other delays | They fit [move-burst](../bugs/move-burst.md) in kind 8 and [shared-destination](../bugs/shared-destination.md) in kind 128, and were not traced one by one. Each of the 50 that were replayed had a store of 128 KiB at some time. |

An independent review read these changes of the checker for any old failure that would now pass, and mended two. A reply that came in time was excused if its flow had once had another port, and the flow that got it had none yet.
And a seed that is expected to fail could hide an earlier failure of a lesser kind. Those of heir-straggler and stall-sheds now allow no second one. Neither was seen to hide a bug.

**A second review** read every change of the checker since 9109b9fe. The merges had kept each term of `is_excused`, and what is owed to an heir and the stragglers' waits are as strict as their comments say. It narrowed four excuses:

- A packet from a time of doubt could excuse a refusal, and then the loss of another packet too. It now excuses one of the two.
- A server's UDP that was known to have been refused still counted as missing, and could lend its excuse to a packet that was lost.
- Any drop as [`not_joined`](../bugs/early-packet.md#review) was excused.
- So was the wait for [any source that was no longer listed](../bugs/unanswered-release.md#review).

Another reader found that none of the four lets an old failure pass. No test plants a defect that only these catch. Three excuses are still wider than the promises, by reading. A doubt covers a connection's packets from its very beginning.
A refusal of a dead owner's packet cannot be told from one of its heir's, so it can hide one loss in that flow. And one worker's far path to a next hop excuses any source's wait for it.

## Two losses at a2a8ebea

Both seeds have long faults, and lost UDP packets as a switch woke from one. Both are cases of [late-switch-loss](../bugs/late-switch-loss.md) that have since been mended.

| seed | cause |
| --- | --- |
| 30000000000711270 | A later release hid an heir. A's slot went to B, B died, and A inherited, but its word of that was lost. It released the slot again, and the log was down, so the flip was late. The switch was told only of that release, sent A its packets under the old lineage, and then dropped them. |
| 30000000000722405 | A new link trusted its owner. The switch woke to an heir's word that was 15 s old, and sent to that dead worker for half a lease. So it could not give those packets to the slot's real owner. |

## Fresh seeds at a841be38

100,000 on UDP and the same 100,000 on rings, from 8.7 × 10⁹: with chores, switches that come and go, and the autoscaler. None was of the wider kinds, had few ports or overloaded a worker.
**Six failed, and one of those lost packets.** None was reported for two owners, or for a packet that was doubled, reordered, remapped or misdelivered. [admitted.md](../runs/admitted.md) has the evidence.

| cause | seeds |
| --- | --- |
| A loss, and a new bug: [stale-heir](../bugs/stale-heir.md) | 1000008700076913 |
| A delay, and a new bug: [stale-leave](../bugs/stale-leave.md) | 8700014451 |
| Another: [unheard-leave](../bugs/unheard-leave.md) | 1000008700085187 |
| A silent switch that was still listed prolonged a quarantine: [kept-udp](../bugs/kept-udp.md) | 8700003456, 8700003479, 8700085637 |
