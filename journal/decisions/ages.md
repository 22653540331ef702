# The age of a packet

A UDP reply names no flow. If it waits inside the tier until its port has gone to another client of the same server, nothing in it says so.

## How we knew

The hold-down lasted four leases past a flow's timeout, and the simulator excused any reply that had waited longer. Without that excuse, seeds of
`make test` failed. Two more faults had the same root, a watermark that stood in for the packets' own ages:

- A switch that woke from a stall answered requests for leases before it read its edge, and so said that nothing waited. Of 1,000 DNS answers that were sent
  to a switch which was stopped for 6.5 s, 160 to 288 arrived, in nine runs.
- One packet for a worker that was cut off kept every flow of the tier for 8 s longer, and so did a switch that had left. A slot that was 40% full refused a third of its new flows.

## The rule

A reply passes only to a flow that is older than the reply (c1992ad). It costs 4 bytes a run, and nothing a flow: the opening time lies where TCP has its
numbers. A run that is under a second old needs no comparison, so the fast path has none.

**Whose clock.** An age that the switch works out as it sends misses a stall after that, and any wait at a worker. So the run has the switch's clock, and each lease a reading of it.

| way to turn a stamp into an age | what came of it |
| --- | --- |
| The last reading, and a tenth for drift | Only reasoned about. A reply that waited for a minute would seem 6 s too old, and be refused by its own flow. |
| The drift from the first and the last reading | Built. Three seeds and a race refused a live flow's reply just after a cut had healed. We guessed that the readings were too few to tell the drift. |
| The same, but a packet waits while the drift leaves 250 ms in doubt, and a much faster reading replaces the first | Chosen. Those seeds and the race pass. |

The four leases of hold-down became 2 s. They cannot become nothing: an age is good to a second, and may err either way.

## Arrival

A packet's age runs from its arrival at the host (6f7e4fb). The time at which the socket was last seen empty would cost nothing, but it gives all that came during
a stall the age of the stall. A flow that opened meanwhile, through another switch, would then refuse its own reply. So the edge socket has the kernel's timestamps,
and the last time that it was empty only bounds them, in case the wall clock is set forward. They cost a control message for each datagram, or for each run
that the kernel has coalesced. In a small C loop on loopback, `recvmmsg` took 577 to 593 ns a datagram with them, and 499 to 518 without.
That is 15% for a peer that sends each packet by itself, and a few nanoseconds a packet in bundles of dozens. It was not measured on a tier.

A switch now answers requests for leases at the end of its turn. With the switch stopped for 6.5 s, all 1,000 answers arrived in three runs of three. After 9 s,
which is beyond the watermark's four leases, none did, and none reached another client.

The simulator's check of an heir's quarantine went by when a switch had read a packet, and half of the samples of seeds failed at first. It asked for a packet that had arrived in
the quarantine to be given a new mapping. It now goes by arrival, and so does the check against remapping.

## Whose packets count

A switch reports the wait on the asker's own link (8bdd337). We had meant to hand a slot's watermark over with it, but the destination would still have to learn when each
switch has the flip. So a switch reports the wait for any worker as well, and a destination goes by that from the offer until it has asked every switch by a table that has the flip.

## What it stirred up

A change in the number of datagrams shifts the simulator's dice, and three scripted races turned out to lean on them. The race of a frozen worker's socket needed its switch to have sent
something early in the freeze, and failed on 2 of 20 seeds without any change. It now makes sure of that. The races of the order of moves, and of the
log's word on unconfirmed moves, each failed at one commit and passed at the next. They are as they were.

## Three refusals

Three seeds of about 200,000 broke `NotRefused`, and a fourth turned up while they were traced.

| seed | cause | fix |
| --- | --- | --- |
| 1000083000494 | A request for a lease took 0.49 s to arrive. Packets then seemed that much older, and one seemed to have come in an heir's quarantine. | A reading is narrowed by the one before. That replaces the rule for answers that overtake each other. |
| 1000002083002910 | After four leases of silence a switch was dropped from the watermark, which jumped to the present. So a flow ended that four leases of lag would have kept. | It is dropped after fifteen. |
| 1000084002317 | The flow moved to a worker that had started during the freeze, and so had never heard of any wait at that switch. Its clock had also begun too lately to express one. | A switch that has never answered counts as silent. A mark at the clock's zero means the longest lag. |
| 1000082005986 | The check was wrong: see [below](#a-flow-that-comes-back-on-its-port). | In the checker. |

**Why fifteen.** To wait for as long as a switch is listed would be the simplest rule. But a dead one is listed until an operator forgets it, and until then every flow would keep its port and its record
for 8 s more: by arithmetic, 3.2 million of each at Harborline. The old rule reached that peak too, for a moment. Now it lasts for 22 s. The figure is a judgement, and was not measured.

**Some races tested less than they said.** A packet that a script sent through one switch took another if the hosts were routed around the first. So a reply that was meant to wait for half a minute did not wait at all.
It does now, and they pass.

## A flow that comes back on its port

In seed 1000082005986, at 6612e7d, a UDP flow ended, and its client opened it again and by chance got the same port. A reply that had reached the tier in between was refused, since it was older than the flow.
With any other port the checker accepted that refusal. With the same one it could not see that there were two flows.

The refusal is right. No flow was live when that reply arrived, so it would have been refused had it not waited at all. And the worker cannot know that the port's last tenant was the same client, since the
hold-down is over. Two ways to change the product instead were reasoned about, and not built:

- *Pass replies that are up to four leases older than the flow*, and lengthen the hold-down to match. But then a stream that went on unseen, at a frozen switch, would reach the port's next tenant, which today it does not.
- *Keep hold-downs for longer while a switch is silent*, so that the port differs. The reply would be refused just the same, so that would serve only the checker.

So the checker now learns of a flow's end from the client's packets (`check/lapses.rs`). It accepts such a refusal only if all of these hold:

- No packet of the client's had renewed the flow for a whole timeout when the reply arrived, and the next one had not yet come out.
- None that arrived in time was still waiting, unless the flow was four leases overdue. If one turns up later, the excuse is taken back and the run fails.
- The port came back at least 2 s after the timeout. The hold-down allows no less.

**Is it as strict?** We planted five defects in `Slot::translate`, one at a time, and counted the seeds that failed, of 2,000 from 500000300000 and 200 from 1000000300000. Without a defect none does.

| defect | old check | new check | caught only by the old |
| --- | --- | --- | --- |
| One client's packet in 16 ends its flow, and opens it again on the same port | 14 | 23 | 0 |
| So does any that comes in the last quarter of the timeout, or later | 51 | 75 | 0 |
| So does any that is processed after the timeout, whatever the watermark | 47 | 71 | 0 |
| A reply is refused if it is over 1 s old | 93 | 142 | 0 |
| or over 2.5 s | 11 | 28 | 0 |

The first version lacked the third condition, and was looser: on a slightly larger sample it lost 0, 4, 4, 4 and 1 of the seeds that the old check caught.

The gain is from a second change. The old check judged a refusal by whether the flow was live when it *came out*, so a flow that ended under a waiting reply went unseen, unless its client wrote again.
The new one also asks whether the flow was live when the reply *arrived*, if it waited for under four leases. That failed 6 of 9,000 seeds with no defect planted:

| seeds | cause | fix |
| --- | --- | --- |
| 500000200138, 500000205284 | A switch left a fenced worker's link out of the wait for any worker, as if all on it would be discarded. But a source may be fenced after its release. | It counts. |
| 500000206376 | A wait of 2.5 s was timed by a slow switch and taken off a fast worker's clock, which lost 0.2 s of it. | The worker adds a tenth. |
| 500000100264, 500000200203, 500000202801 | See below. Only the first was traced in full. | In part. |

## A switch that the worker does not know of

A worker that was cut off from the coordinators, and from a switch that joined meanwhile, did not know of that switch. So it ended flows on time, though packets for them waited there.
The race `a_flow_is_kept_for_a_reply_that_waits_at_a_switch_which_its_owners_table_does_not_list` showed it.

| way | what came of it |
| --- | --- |
| Treat silent coordinators as a silent switch | Not built. Every outage of theirs would keep all flows and their ports for 8 s longer, and traffic is meant not to depend on them. |
| Each renewal names the latest join of a switch that the asker's table lacks, which then counts as a switch that has never answered | Chosen. It adds a byte to a renewal as a rule, and nothing to a packet. The race passes. |

The worker does not ask whether that switch has greeted it, since an earlier one may not have. So a worker that is cut off from the coordinators alone keeps its flows late for up to fifteen leases after a join, though it need not.

**What is not mended.** If every switch that the worker hears is cut off with it, none can tell it. To the worker that is an outage of the coordinators, so only the first way would mend it.
With the fix, and no excuse in the checker, 2 of 3,000 seeds failed (1,500 each from 500000100000 and 500000200000): 500000100700 and 500000100936. So did 500000202801, and two of `make test`'s,
500000001609 and 1000500000000157. All five have that partition.

The checker used to leave out, from the second change above, all the packets of a switch that was added or restarted. Now it leaves out only those that arrived while some other switch lacked the join (`check/joins.rs`),
and those seeds pass. The 3,000 also pass with the fix taken out, so only the race shows the fix at work. Seeds 500000100264 and 500000200203 pass with the fix and no excuse, but we did not
find out whether that is the fix's doing.

**Since then** the watermark no longer stops at four leases: see [long-wait-remap](../bugs/long-wait-remap.md).
