# Overload

A tier is scaled up because it is busy. Yet at `b04e135` an overloaded worker could not be relieved. Its switches' stores filled, every hold was aborted
for the buffer, and the operation rolled back after 30 s, while packets queued for up to 12 s. Nothing was ever shed until a store was full.
Every scenario had workers with time to spare, so none showed it.

The simulator was first given a cost for each packet. Six races in `crates/sim/tests/races/overload.rs` then failed. Among them, the scale aborted for the buffer,
switches that kept stalling put off hand-overs for ever, and a worker that leaned on the switches for its lease was never drained.

## Who decides what to shed

Only a switch can shed, since only there can a packet be dropped before it has a number. But there may be 200 of them, and none sees the others. Both designs were built.

- **A. Each switch by itself** (`6a8b820`), in the manner of CoDel: from its own queue, and the rate of its own acknowledgements. It needs nothing on the wire.
- **B. The worker's word.** Switches say what they are offered and have queued. The worker knows its capacity, and names one share for all to admit.

These are from the simulator, with three switches and a worker that carries 10,000 packets a second. The triples are the shares that each switch shed.

| offered | A | B |
| --- | --- | --- |
| 1.2 times capacity | .11 .19 .24 | .18 .18 .18 |
| twice, evenly | .49 .50 .51 | .50 .50 .50 |
| twice, as 16 : 3 : 1 | .53 .45 .01 | .50 .50 .50 |
| twice, and one switch comes late | .31 .58 .62, and 148 ms at worst | .50 .50 .50, and 116 ms |
| 38%, and the worker stalls for 1 s | shed 2 to 5 packets in three runs of six | nothing in six |

**B was kept.** To a switch, a stall and an overload are the same long queue, and only the worker knows that it could carry far more than is offered. And a switch that
goes by its own acknowledgements keeps whatever share it happens to have. A does spare a light switch, which some would call fair. But which switch a flow comes
through is chance, so the fair thing is that every flow loses alike.

Credits were only reasoned about. Dividing a capacity among 200 switches needs their demands anyway, and a share is the same for all, and right for a switch that has just come.

A mixture was tried first, with a ratio from the worker that each switch bent by the age of its own queue. Packets took 330 to 430 ms, and light switches were treated
unlike heavy ones. The queue is now summed at the worker too.

## Where the queue stands

A pause is 50 ms at most, and the queue is longer than that. So nothing that a move needs may wait in it.

1. **In the switches, by a window in bytes.** No one size suits both 3 switches and 200. It is now in time: about 20 ms of what the link admits.
2. **Widening that window as the delay grew** was meant for distant workers. It fed on itself once the worker's socket overflowed, and packets took 1.9 s. The delay now counts for an eighth.
3. **Sharing the driver's time** between the socket and the connections was enough while all of a move went by TCP. Then a hand-over began to wait for
   [a marker](../../docs/design/move.md#order-as-far-as-the-next-hop), whose answer comes to the socket that the packets do.
4. **So a worker that is behind reads everything at once,** and queues only the bundles. It costs a copy, but only then. The driver's sharing was deleted.

A wrong guess: that forwarded packets should count towards a worker's capacity, at a discount. The estimate went negative. They are cheap, and now count for nothing.

## Why holds aborted

A switch asked for an abort whenever its store was half full, though under overload it was so before the hold, and would be after. It now asks only if packets that were
set aside have made it grow by a quarter of its limit.

## Packets that outlive their flows

A packet that is accepted in time, and then waits, could find its flow gone and its port another's. A short queue makes that rare, but a stall does not respect it.
Dropping old packets would break promise 3. So flows end by a watermark, as a stream processor's windows do. It keeps each flow up to half a second longer.

The watermark was not enough. The simulator's checker had excused any UDP reply that *came out* after its flow's timeout. Made to go by when the reply was
accepted, it found one reaching the port's next tenant in 4 of 3,000 seeds with few ports. Two of those had waited for under four leases, so the watermark
should have covered them, but it leaves out a switch that has long been silent. So the hold-down of UDP and echoes now lasts four leases past the timeout. The other two had waited
longer, and that remains a limit. To end it, a packet would have to carry its age, and a record its birth. [That came later](ages.md), and replaced the four leases.

## What the simulator found later

- **A worker that never slept.** Copies of packets that it had processed counted against its turn, so it took a thousand turns to throw them away, three at a time. Only what it processes counts now.
- **Packets that never came out,** in nine seeds, all dropped as outside the TCP window. In eight, a server had gone over 64 KiB beyond the last that the tier had seen of it, which no
  TCP does, so the simulator's ends now keep to a window. The ninth (1920003650 at `d9a8c00`) is unexplained.

## Measured

Six fresh seeds each at `d9a8c00`, on 32 idle cores, with twice the traffic that the tier can carry. Nothing was lost, doubled or reordered in any.

| scenario | passed | settled in | latest packet | longest pause | shed after it had settled |
| --- | --- | --- | --- | --- | --- |
| `rescue` | 6 | 0.47 to 0.71 s | 132 to 158 ms | 2 to 50 ms | nothing |
| `rescue-leader-killed` | 5 | 1.19 to 1.59 s, and once **5.07 s** | 142 to 191 ms | 2 to 7 ms | nothing |
| `rescue-destination-killed` | 5 | 2.46 to 2.62 s | 148 to 200 ms | 2 to 50 ms, and once **53.7 ms** | nothing |

`tools/overload/run` (last in ad4df48b) overloads the program that ships, with plain VXLAN: 400,000 packets a second for a worker that carried 275,000 to 303,000. In six runs of six it settled
within 0.23 s with no abort, and the latest packet took 85 to 112 ms. On a machine that was busy with other work, it failed twice at ordinary priority, with packets
shed after the rescale and some unaccounted for; it did not yet count refusals or full sockets then. At 4.6 times capacity it failed too, with a packet at 272 ms.

## Overload as a full link

Real TCP showed two of the rules above to be wrong. With 128 BBR streams through one worker, 43 of a neighbour's 480 new connections were reset, where the kernel's NAT failed none.
Bulk TCP settles just where a worker began to refuse new flows. The refusals were deleted (`58e5724`), and none of 479 failed. Their p99 to open went from 1.2 to 2.3 s, since a SYN
that is shed is sent again after a second. The open connections' p99 was 653 ms, against 180 before. Those are single runs, on four cores of a busy machine.

SYNs had always been shed first, which under such a lasting overload would mean all of them. They now go first only when they are a sixteenth of the traffic. Making a SYN four times as
likely to be shed as other packets was tried first, and did not spare open flows in a flood. FINs and resets lost their priority, which a flood of resets could claim.

When servers answer a flood, each SYN that gets through brings two more packets a queue's length later, and the share to admit swings. Open flows then lose about 400 packets for each 3,000 SYNs,
where refusals had spared them. Sparing them a larger debt, and following the worker's word more slowly, only halved that, and neither was kept.

## What a move may take

A rescale of the large tier shed 100,000 packets on a full machine, because a worker counted its waits for a core as work. It now counts time on a core (`3e2c36a`). The thread's CPU clock is
a system call, so it is read once a millisecond, and the waits are taken off the turns in between. Whether a worker is *behind* still goes by the wall clock, since one that waits for a
core must also keep markers from standing behind packets.

The pre-copy had been paced by `linger`, which says nothing of load, and only at the source. It is now paced by what each part cost, at both ends. `rescale-busy`, a worker at 85%, passed five
fresh seeds and settled in 0.15 to 0.27 s.

The simulator then began to charge for records, and found three mistakes.

- **Leaving moves out of saturation altogether** kept a destination that packets alone overfilled from shedding for 200 ms more. Moves now count if its packets alone would fill it.
- **Seven idle milliseconds,** during a hold, ended a saturation, and shedding stopped for 100 ms. A saturation now lasts 40 ms longer, and the queue's target is 60 ms in place of 70.
- **A worker's word lasted longer behind a long queue,** so switches shed for over 100 ms after an overload. It now lasts 50 ms and the ack delay, and every acknowledgement renews it.

These runs shared the machine with builds and sweeps, at ordinary priority, each on five fresh seeds. Where the run's processes were *favoured*, their scheduling group had a nice value of −20.

| scenario | build | favoured | passed | settled in | what failed |
| --- | --- | --- | --- | --- | --- |
| `rescale-busy` | `9bea6a1` | no | 1 | 0.40 to 0.68 s, in the four that were read | delays of 60 to 138 ms; nothing was shed |
| `rescale-busy` | `9bea6a1` | yes | 5 | 0.16 to 0.45 s | |
| `rescue` | just before | yes | 4 | 0.73 to 1.15 s | a packet took 403 ms before the scale |
| `rescue` | `9bea6a1` | yes | 3 | 0.59 to 1.29 s | packets took 442 and 908 ms, and one run shed 253 packets with no worker overloaded |

The likely cause is the wait for a core, which stops shedding (below), but that was not shown on an idle machine. Of 4,000 fresh overloaded seeds at `9bea6a1`, 83 broke `ShortQueue`, and
two broke `BoundedPause`: 1970000104 with 252 ms, and 1970001680 with 52 ms. Shedding 15% more from moving slots fails the new check of fairness.

## A queue that adds up

About one overloaded seed in 50 broke `ShortQueue`, and one race did too. Tracing each worker's queue showed six causes. The first four were mended at once, and the others [later](#handing-on-less).

1. **A worker stood idle with a full queue.** A destination's socket overflowed, and the switch heard of the loss only when the worker came to the next bundle. The worker then waited
   a round trip for the resend. Six idle milliseconds kept it from counting as overloaded for another 100. It now reports a gap as it queues (`bd6d2f5`). Over twelve latencies from 3 to 5 ms
   the latest packet went from 184–332 ms to 179–211. A wrong guess was the window in time: without it, 12 of 400 seeds failed in place of 9, and one packet took 1.5 s.
   Shorter turns for packets that have waited, and staying behind for three slices, did not help either.
2. **A queue grew at the source, and again at the destination.** A move now waits, for 400 ms at most, until its source's queue is under 80 ms, and shedding may go much deeper so that this is soon (`eabff28`).
   Steering within 100 ms in place of 200 shed more packets of open flows in a flood of SYNs, and was not kept.
3. **Rings were not served in order.** Each got a share by its length, so one whose traffic had ended drained ever more slowly. They now go by what was there first (`3e1088a`).
   And a link that had spilled took a whole bundle in each turn, where all the rings got three packets. They now get as much.
4. **A delayed ack** made a switch shed for a worker that had been dead for 270 ms (`3144346`).
5. **The flip is late,** as when the log is away, and forwarding overloads the destination. That was 7 of 14 failures that were sorted. The switch could shed for the moved slots alone, but then
   a slot sheds more because it is moving. Or it could shed for the source's whole link, but then slots shed whose worker is not overloaded. Both are forbidden. Telling the switch
   of the release would mend it, and changes the protocol of a move. It was not built.
6. **A shrink into an overload, with a next hop that is mute.** Flows pause for 30 ms, and the destination then has 60 ms of work. Packets take 50 to 62 ms before it has been busy for long enough to excuse that.

The rate hardly fell: 9 of 400 seeds before, and 21 of 1,430 fresh ones after. So the queue is still not bounded by construction.

A worker that waited for a core used to give moves the fixed quarter. It no longer does (`75970a5`). These runs were on otherwise idle cores, with rings, from `3fe4f98` or just after.

| scenario | cores | passed | settled in | notes |
| --- | --- | --- | --- | --- |
| `rescue` | 32 | 5 of 5 | 0.24 to 0.44 s | pauses of 1 to 14 ms |
| `rescue` | 8 | 0 of 1 | 0.92 s | Every missing packet was shed and counted. But after the scale, ten workers waited for cores, shed nothing, and packets took 2.4 s. |
| `rescale-busy` | 8 | 5 of 5 | 0.11 to 0.15 s | nothing shed |
| `one-elephant-and-no-buffer` | 8 | 5 of 5 | 0.04 to 0.11 s | up to two aborts |

## Handing on less

At `e4ff95c`, 56 of 4,000 overloaded seeds failed, 30 of them on rings, and the latest packet took 1.7 s. A trace of each worker's load, queue and latest packet, every 10 ms, sorted them.

**A late flip was the commonest cause.** Three designs were considered, and only the last was built.

- *Shed by the age of the oldest packet, at the switch,* as CoDel does. A switch cannot tell an overload from a stall or a wait for a core, which is why design A lost above.
- *Shed for the moved slots by the word in the destination's acks.* That needs a second admission for each slot, and the destination still would not know what is offered. The queue would stand in its socket, where each
  forwarded packet came several times over.
- *Have the switch send to the destination.* Then nothing about overload needs to know of forwarding. A redirect costs a pass over the switch's store, so it is sent only if the flip is late and the destination behind.

That showed a fault in the check of fairness. It compared a released slot with its *source's* other slots until the flip was logged. With the log away, a source at ease and a destination overloaded, no tier
could pass: shedding the moved slots was unfair, shedding the others had no excuse, and shedding none took over 250 ms. It now compares a redirected slot with its destination's others.

**A queue of 80 ms was too much to hand on.** At twice capacity a hold of 30 ms adds 60, and the destination's first tenth of a second adds 110. Two designs were tried.

| | bulk senders: packets shed, and connections answered of 400 |
| --- | --- |
| every overload steers for 20 ms | 8,528 and 348, where the race asks for over 360 |
| only a source does, and only if it is shedding anyway | passes |

Holding back the *destination's* confirmations while its queue was long was tried too. The race of the fixed share then failed on both transports, and it was dropped.
With shorter queues, a destination that was just full no longer counted as congested, and rested 200 ms between parts: that race's scale took up to 1,220 ms in 20 runs. It now stays congested while it stays saturated, and took up to 780.

**Holds that ended together** broke the bound on a pause with no overload at all: 60 ms in seed 1900002356. The leader's loads were too old to show it, so the source now measures the load during the install.

**The tail had three more causes.** Ten slices of long turns were 156 ms, and put off the shedding by the difference. A ring that spilled sent hundreds of one-packet datagrams, which overflowed the socket. And rings and datagrams
shared a worker equally, however long either had waited. A wrong guess was to serve fewer out-of-turn packets in a turn. That starved them, and giving them priority then made a worker without a lease spin. With both taken
out again the tail was the same.

| | 99% of seeds had no packet later than | latest packet |
| --- | --- | --- |
| before, 2,000 seeds on each transport | 298 ms on UDP, 280 on rings | 1,665 ms |
| after, 2,000 others | 147 and 155 | 217 ms |

Fresh seeds then found two mistakes in this work. A move's own time made its source seem to have some to spare, and a queue of 110 ms was handed on. And once shedding went on under a short queue, the last word that a stalled switch found on waking
was more often one to shed by. Both are mended.

`rescue-small` ran on UDP five times each before and after, in turn, on eight cores of a busy machine. Four of each passed, and settled in 0.15 to 0.55 s before and 0.21 to 0.31 s after. The last pair both failed, with packets of 319 and 756 ms
and one or two shed with no overload. An earlier run of the new build failed too, with 314 ms before the scale. A wait for cores is the likely cause, and was not shown.

**A flood that servers answer** swung because shedding stopped dead at a queue of 50 ms, and a switch spared open flows a debt of only 16 packets. These are open packets shed in the flood's second second, in four runs on each transport.

| | shed | latest packet in a flood of 10,000 SYNs a second |
| --- | --- | --- |
| shedding goes on under 50 ms | 333 to 468 | 151 ms |
| and the switch follows the word over 150 ms | 0 to 42 | 151 ms |
| and over 600 ms | 41 to 244 | 166 ms |
| or spares a debt of 20 ms of traffic | 0 to 243 | 172 ms |
| **or of 50 ms** | 0 | 200 ms |

## What is left

- **A sudden step.** Nothing may be shed until a worker has been busy for 100 ms, so a step to *n* times capacity delays packets by about (*n* − 1) × 120 ms. In the simulator
  that was 187 ms at 2.5 times, and 411 ms at 4.
- **The two failures above have no known cause.** Neither came again with its seed on another machine, and their logs were not kept.
  `unattended-steady` once paused for 53 ms too. Pauses that gather at 50 ms suggest the scheduler: Linux takes a core from a real-time thread for just that long
  once it has [starved an ordinary one](sharing-a-machine.md) for 950 ms, and a saturated worker never sleeps. That is a guess, and has not been tested.
- **Two rare failures of the simulator.** In seed 1900009102, on a tree that was never committed, a storm delayed two acks of a dead worker by over a second, and a switch shed by the second. And if traffic steps to twice capacity
  just as a hold of 30 ms begins, packets take 52 ms before the destination has been busy for long enough to excuse that. Two holds for one destination do the same if the step comes too late for their installs to measure it: 61 ms in seed 1000001900022721 at `c199e06`.
  Seed 1900060939 takes 55 ms in the first way, on both transports. Nothing may be shed so soon, and the hold may not be shorter, so no mend is known.
- **A source that is also a destination** may release late, behind one long turn of what was held for it: a packet took 50.3 ms in seed 1900111854 at `5b4f41e`, where 64 packets cost 10 ms.
- **Three of 20,000 fresh seeds that overload fail at `efad086`:** 1998004969, 1998006266 and 1000001998000874. Each has a packet that is [a little too late](../runs/audit-runs.md#beside-the-audit-at-efad086).
- **`rescue` on eight cores takes 2.5 to 30 s to settle,** where it took 1.1 to 1.5 s [before only time on a core counted](../runs/audit-runs.md#beside-the-audit-at-efad086).
- **Three of 8,580 fresh seeds on rings failed with no overload,** at `32f2489`. They [are mended](simulator.md#with-rings-and-small-bundles), and the same section lists three others that are not.
- **A worker that is denied 4% of its core sheds nothing,** however far behind it is. With builds running beside it at ordinary priority, `rescue` queued packets for 13 and 27 s.
  A virtual machine's host can take that much. Only 95% on a core excuses shedding, so a lower threshold could gain one point at most. The cure is to count stolen time as overload.
- A distant worker's round trip counts as queue, so it is shed for sooner. Overload through 200 switches has not been measured.
