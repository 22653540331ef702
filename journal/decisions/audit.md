# Judging from outside

**The problem.** A dead owner excuses only its own flows, so the audit must know who owned each slot, and when. Asking the
tier would let a wrong table excuse its own losses.

**Options.** Polling the API for owners was only reasoned about: it is silent while the log is down, and a poll misses a
move of a millisecond. We chose the address that each packet leaves from, with `history` for a destination that died before it
sent anything. With 128 slots and 10,000 packets a second, a slot is seen every few tens of milliseconds.

**Is it exact enough?** We checked a real record of 4 minutes and 60 faults against its list of faults with every instance's
number moved on by one. It then showed 94,607 losses and 6,605 wrong resets, against none with the true list. With the switches'
numbers moved on, it showed 37,720 losses.

**A wrong guess.** We thought that a sleeping thread on each core would show any starvation. At a load average of 125, one
worker's packets took 53 ms while no canary was over 6 ms late and nothing was moving. We think that the scheduler favours
a thread that does so little, and the audit now reads the nodes' waits from `schedstat` too. In the one run where we compared,
that took the worst unexplained delay from 28 ms to 14 ms, and the stalled share of the run from 24% to 36%. That run had no
pause over 50 ms either way, so it does not prove that starvation caused the earlier ones.

## What the log does not know

**The problem.** The first checker wanted a flip within 5 s of each change of owner. But ownership passes at the release, and the
log hears of it later, or never. Two long runs failed on that, and their packets were not kept.

**Options.** Waiting for a flip without limit, or accepting any change near a fault, was only reasoned about: either would
hide a real second owner just where one is likeliest. We tied each exception to one move in `history`, from that owner to that
worker, and built `--at-release` to meet the cases often. In 17 minutes of it the old checker raised 24 alarms, and the new one none.
On four old records with real defects, the two give the same counts of every finding.

**Wrong guesses.** We first let a flip be late only if *both* parties were cut off, since either's word is enough. But a new leader
asks only the source, as the first aimed run showed. We also left out the destination that dies before it has sent
anything. With the source dead too, 0.2 to 0.5 s later, the move is rolled back, and the silence between the two deaths looked like
44 losses. In one of those moves 16 of the 18 slots had been seen at the destination, so it had been released.

**A swap that was not the tier's.** Once in some 80 million packets, two from one worker were read in the wrong order, with the kernel's
stamps 27 µs apart in the right one. They had changed places between the client's device and its socket, we think on two cores. The
stamps now decide. A swap on the bridge, before the stamp, would still be blamed on the tier.

## Two defects that it could not see

**A late SYN.** The client sent a SYN again only while it had no answer, so no heir ever got one for an open connection. Now some
70 a second are sent, each with data behind it. The SYN may come out with a new mapping if its slot has died, and the data may not.
An heir can also choose the same backend by chance, so neither the SYN nor the server's packets count as signs that the flow lived.
On a build from before the fix of defect 12, 18 flows were reopened in 100 s, and the audit found 18 remaps.

**A stale answer.** One reader for each coordinator would show nothing (only reasoned about): its request is sent as the freeze
begins, before any newer answer exists, so the old state is a fair reply. Twelve slow readers leave some free to ask late in the freeze.

We guessed that this would be enough, and a run of 4 minutes on the code with defect 14 passed. In its two long freezes of a leader,
the leader learned that it was deposed before it answered. So `--at-leader` freezes or cuts off the leader every few seconds, half of the
time for about a second. It caught the old code in three runs of three, of 3 minutes each, with 5, 25 and 4 findings.

**Dry runs and searches** were tried against a wrapper that drops `--dry-run` and changes an address in the answers. In 70 s the audit
found 12 operations that nobody had asked for, 28 answers with wrong weights, and 54 wrong mappings.

## Runs of the newer checks

All had fresh seeds, on a machine that was busy with compilers. The first three had no health checks.

| commit | faults | seed | minutes | verdict |
| --- | --- | --- | --- | --- |
| f2be10e | at the leader | 685841 | 5 | pass |
| f2be10e | at random | 302580 | 20 | pass |
| f2be10e | at random | 255647 | 20 | pass |
| f2be10e | at random | 314140 | 4 | pass |
| f2be10e | at random | 164870 | 4 | pass |
| f2be10e | at random | 40701 | 16 | **fail**: a coordinator grew |
| f2be10e | at the release | 43143 | 16 | **fail**: slots moved to a worker that was then fenced |
| f2be10e | at the leader | 451563 | 5 | pass |
| f2be10e | at the leader | 969114 | 10 | pass |
| f2be10e | at the leader | 831927 | 10 | proves too little |
| 0296adf | at random | 664606 | 8 | pass |
| 0296adf | at random | 14957 | 8 | pass |

- **The coordinator** went from 21,628 to 24,272 KiB in a life of 13 minutes, up and down by as much as 2 MiB at a time. The readers
  add about 4 MiB to every coordinator. Nine other long lives stayed under 22 MiB, two of them through nearly 60 terms as leader,
  so it is no leak for each term. d5e11ed has it [give its free memory back](switch-memory.md).
- **The fence.** An instance was cut off for 1.88 s. Moves gave it 21 slots within 15 ms of the cut's end, and it was then fenced for that
  cut. So flows of two healthy instances died, and the checker, which knew of no fault while it had them, called that a second owner.
  3690b08 moves no slot to such a worker. The checker was left as it is.
- **Too little** was judged of the health checks: 27 flows, where 33 are asked for. Faults at the leader leave few moments at
  which an owner is sure to have heard of a verdict. That run also had `MALLOC_ARENA_MAX=1`, which saved a coordinator 1 MiB at most.

## The silence after a kill

**The problem.** The checker wanted a killed owner's slots silent for 2 s. Three runs failed on heirs that came after 1.99 s.

**The bound.** An heir waits 2.2 s from the last renewal. A fence may come 1.75 s into a cut, after 2 s of silence, so a worker asks every 250 ms.
The answer waits for a write, which comes every 200 ms. So an owner that was in touch had a renewal in its last 450 ms, and an heir may come 1.75 s after the kill.
One that was out of touch had it earlier by that much: in one run an owner was cut off 0.6 s before its kill, and its heir came 1.58 s after.

That would let a tier pass that left out the tenth for drift. A write only makes a renewal later, so the 200 ms count only if the last request goes
unanswered, because a new life or a new leader comes first. Otherwise the bound is 1.95 s.

**What it costs.** An heir that comes after 1.95 to 2 s now passes even if the renewal was fresh, since renewals cannot be seen from outside. So the
report gives the quickest heir. In return the wait counts from the kill, and not from the slot's last packet, which let a quiet slot's heir come early.
A silence under 2 s also needs a refusal from the heir. Of five records of 15 minutes, the one that had failed in this way passed, and the other four still did.

**A hole that this showed.** In one of them 22 slots seemed to have heirs after 1.79 s, though a new leader should have waited longer. They had not died.
Their source was killed just after the release, and they waited for the flip. The checker had always called such a silence a death if it was long enough, and so
would have excused the loss of the very flows that a move must save. Now a slot that flips away from the life that failed has no such excuse.
That took 313 of the five records' 15,759 deaths away, and nothing had been lost or reset in them.

## Links that stand still

**The problem.** Two runs across machines failed on delay alone, and we could only say that it was very likely the network or the host.

**Options.** Taking off every moment at which some probe was late was only reasoned about: a queue that holds each probe for 20 ms would then excuse
a pause of any length. So a packet gets the wait of one probe for each link. A probe's wait is its time over the least of the last 10 to 20 s,
which needs no common clock. The client's own probes tell each host how far its clock is out.

**Does it work?** We delayed all that the client's host sent by 260, 120 and 260 ms, for up to a second each, in a run of two minutes with no other fault.
The probes saw 266 ms, and the longest delay that was left was 31 ms. With their notes taken out of the record, it had 26,519 pauses, and 115
resets so late that their packets counted as lost.

## The runs at ba92dea

Six of twelve passed. The columns are those of [the ledger](../runs/audit-runs.md#runs), and the verdicts those of that commit's checker.

| where | seed | minutes | operations | faults | packets | stalled | longest delay | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| one machine | 123767 | 30 | 1,456 | 617 | 18.7 M | 0.9% | 20 ms | pass |
| one machine | 139635 | 30 | 1,425 | 617 | 18.7 M | 1.4% | 21 ms | pass |
| one machine | 185537 | 30 | 1,502 | 607 | 18.5 M | 0.9% | 388 ms | **fail**: A, B |
| one machine | 188050 | 30 | 1,459 | 614 | 18.6 M | 1.9% | 20 ms | **fail**: A |
| one machine | 304235 | 30 | 1,435 | 622 | 18.7 M | 0.9% | 1,196 ms | **fail**: C |
| one machine | 521239 | 30 | 1,494 | 616 | 18.7 M | 1.0% | 21 ms | pass |
| at the release | 678090 | 30 | 1,167 | 637 | 18.4 M | 1.7% | 21 ms | pass |
| at the release | 358627 | 15 | 553 | 239 | 9.0 M | 1.3% | 19 ms | pass |
| at the leader | 895466 | 12 | 564 | 200 | 7.5 M | 1.1% | 10 ms | pass |
| five machines | 110937 | 9 | 411 | 80 | 5.6 M | 5.7% | 34 ms | **fail**: D |
| five machines | 199843 | 9 | 360 | 81 | 5.6 M | 20.8% | 35 ms | proves too little: G |
| five machines | 448880 | 9 | 406 | 80 | 5.6 M | 4.9% | 43 ms | **fail**: E, F |

A was Ferry's (defect 6). B, C, D and F were the checker's, E the list of faults', and G the machine's. Where we judged a record again with a truer
list of faults, that was only to find the cause.

**A. The log came back slowly** (seeds 185537 and 188050). In both, two members were killed while the third was frozen, and all came back together
under 2 s later. Both chose to copy the log from the one that woke, which could not commit alone. They gave up after 3.2 s, and 2.1 s later one of them
chose to resume from its own disk. So the log was down for 5.5 s with all its members up, and an instance that died meanwhile had no heirs.
They came 8.4 s after the kill in one run. In the other the coordinators were then cut off for 4 s, and they came after 9.7.

**B. An heir that nobody saw** (185537: a late heir, and 9 packets up to 388 ms late). Instance 0 inherited 4.45 s after the owner's fault, and was cut off from the switches at most 18 ms later.
`history` shows the slot moving from it to instance 2 after another 1.4 s, which is when the packets came out. The checker learned of owners from
packets and from the destinations of moves, and not from their sources.

**C. A cut that was read as none** (304235: 595 packets up to 1.2 s late, and 2 lost). The fault was listed as from all five instances to instance 1. In reading a list, the checker dropped
from the second side any node that was on the first, which left none. Slots had just been released to instance 1 and two members of the log were
dead, so their packets waited 1.2 s for the flip. With instance 1 taken off the first side, the record passes.

**D. Slack** (110937: a late heir, for 13 packets). The last packet passed at 26.17 s, and the heirs served at 31.01. The cut was listed at 26.2, and so taken to begin at 25.9. With
that start put right, the record passes.

The heirs were that near to being late because the leader was frozen 1.6 s into the cut. A fence takes up to 2 s, a takeover about 0.85, and a new leader
then waited 2.2 from its election (defect 17). So we killed an owner with `ferry run`, and then the leader, once for each of these gaps:

| the leader died after, s | 1.5 | 1.7 | 1.8 | 1.85 | 1.9 | 1.95 | 2.0 | 2.1 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| heirs served after, s | 4.73 | 4.74 | 4.77 | 4.82 | 4.99 | 4.80 | **5.05** | 2.04 |

**E and F. A slow mend, and a reset** (448880). Faults across machines are listed by when each command began. One mend took 1.6 s where the others took 0.3,
and the host's own counters show that it received nothing until 1.3 s after the listed end. With the true end, 7 of the 2,052 losses remain.
They are copies of one reset, which was first sent 4 ms after the last packet to leave that flow's host. The cut was one-way, and the switch and the
owner were both on that host. We infer that the reset closed the flow, and that the flow was gone 2 s later.

**G. A starved host** (199843). Its hypervisor took 2.6 of its 8 cores, against 0.1 to 0.8 on the others. It sent 2.9 MB/s at the median and 10 at p99,
as in the run before, when links stalled for 2% of the time.
In four minutes of probes just afterwards, with no Ferry running, links stalled for 11% of the time, and for up to 54 ms.

## Mending the checker

Findings B, C, D and F were the checker's. Each check was replaced afterwards, with a test that the old one fails. The verdicts stand.

- **C.** A node may be on both sides of a cut. Only the word `others` leaves out the far side.
- **B.** If a move's source is not whom the move before left the slot with, it is an heir. It counts as an owner during the silence before that move,
  and at no other time. Counting every source would be simpler, but a source's faults would then excuse losses after it had released the slot.
  A late heir is still caught, because the packets from before it inherited get no answer.
- **D.** The five seconds count from the listed time plus the slack. The price is that with `--slack 300ms` an heir that took up to 5.6 s may pass,
  so only runs on one machine hold the figure exactly. We thought of dating the fault by the first lost packet, but another fault may have lost that one.
- **F.** A reset that was sent while its owner was cut off from the client, or the audit was blind, may have closed its flow. Its copies need no answer
  once the hold-down is over, unless the flow was seen again. A reset that was lost at a switch closes nothing.

Two rules became stricter. A refusal that is in time only by a stall that the tier may have caused now makes a run prove too little, as a packet
does. And a stall may be the tier's for 900 ms after a mend, not 500: half a second to get back in touch, and 400 ms for the backlog.

Of B and C we had kept 18 s of packets. The old checker finds their late heirs and pauses there, and the new one does not. Both find the same late
heirs in the two cases of A. The packets of D and F were not kept, so those rest on the documents and on made-up records, and F's cause is still an inference.
Three whole records, two that pass and one that fails, give the same reports as before, with the NAT logs left out.

**A second look**, by someone who had written none of this and had seen no new result. The old checker fails each of the six new tests.
Of eight late heirs, pauses and losses that we planted round an heir that sent nothing, none got through. Of five lost resets, three did: where the first
reset's switch was dead or could not hear the client, and its owner was cut off from the client too. Such a reset never went in, so ca1726e lets it close nothing.
In one run of d8808e3 with `--slack`, the later deadline also made the checker count 1,577 deaths of slots in place of 1,567. The run passes either way.

## A death that the checker missed

Seed 427666, at d8808e3. The times are seconds, and the slot is 61.

| | |
| --- | --- |
| 7.39 to 9.64 | Instance 1 can hear nobody. Its worker 1.1 has the slot. |
| 9.82 | The slot's last packet from 1.1, which is fenced by 9.86. Worker 1.0 survives. |
| 11.84 | Worker 0.1 inherits the slot, 4.45 s after the cut began. It is moved on at once, and the first refusal comes at 11.88. |
| 12.29 | A `scale` moves it to 1.0. |
| 13.56 to 14.21 | None of its packets comes out. At 13.80 it is moved from 1.0 to 0.1. |

For a cut, the checker takes the *last* gap of 200 ms or more before the heirs are due as the wait for an heir. Here that was the one at 13.56. A slot that flips
away from the struck instance in its silence has escaped, so it counted no death, and called the dead flows lost and wrongly reset. The other 30 slots of 1.1 were
judged rightly. A scratch copy that was told the gap from 9.82 to 11.88, for this slot and this cut alone, finds nothing in the whole record.

The same rule errs the other way too: a quiet slot's death may be taken to last until a later gap, and so excuse a reset in those few seconds. We did not count how often.
The run's verdict stands.

### The wait for an heir

Someone else then replaced the rule. Taking the *first* gap would be wrong too: here the owner served again, from 9.63 to 9.82, before it was fenced.
The wait is now the last gap of 200 ms or more before an heir was seen, with three conditions.

- The struck instance may have had the slot in that gap, and the slot did not escape in it. An escape also shows that its owner's idle gap before was no death.
- It ends no sooner than 2.2 s after the last renewal that the owner is sure to have had. Only kills were held to that before.
- An heir is *seen* when another instance serves, or when a live flow is refused that the struck instance served from a lease before the fault on. A later gap
  then counts only if the slot is back with that instance while the fault lasts.

On the 45 s of packets that were kept, less the flows that opened before them, the old rule fails and the new one passes. It finds 31 deaths in that cut, and the heirs' logs
say that they inherited 31. Three whole records keep their verdicts, and the one that fails has the same counts of broken promises.

| verdict | deaths before | after | slots inherited, by the logs | deaths that now end sooner |
| --- | --- | --- | --- | --- |
| pass | 1,127 | 1,073 | 1,055 | 412 |
| pass | 1,284 | 1,213 | 1,192 | 445 |
| fail | 5,344 | 5,296 | 5,105 | 1,674 |

None was added, and none ends later. Those that went were gaps in which the struck instance no longer had the slot, or that ended too soon for an heir.
If the heir is on the struck instance and has yet to refuse a recent flow, a later idle gap can still be taken for the wait.

**A second look**, by someone who had written none of this and had seen no new result. The new rule can excuse more than the old in one way only: the old
denied a death if the slot escaped in its last gap, and the new may find one in an earlier gap. We planted four defects there, each in a slot whose owner outlived a freeze:
a reset by the owner, a reset after a move by way of its other worker, a loss, and a second owner. The old rule caught all four, and the new one none.
So an escape now also undoes an earlier wait if the log has no room for an heir: every move since the fault began is from the very life that the move before
had left the slot with. That catches the four. The 45 s still pass, and the three whole records give the same reports, but for one death fewer in the first.

Neither rule catches a living owner that resets a flow just after a fault that could have fenced it, if the slot does not then escape. From outside that looks like its next life.

## Every earlier run

The numbered defects, and the table's columns, are those of [the ledger](../runs/audit-runs.md#defects-found). All runs had fresh seeds.
[Twelve more](#runs-of-the-newer-checks) are listed above.

| commit | where | seed | minutes | operations | faults | packets | stalled | longest delay | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c2a74e6 | one machine | 180494 | 18 | 933 | 365 | 11.2 M | 1.1% | 20 ms | pass |
| c2a74e6 | at the release | 186596 | 9 | 370 | 159 | 5.4 M | 1.0% | 21 ms | pass |
| c2a74e6 | at the release | 336062 | 18 | 719 | 378 | 11.0 M | 1.1% | 21 ms | pass |
| c2a74e6 | one machine | 369561 | 18 | 922 | 357 | 11.2 M | 1.9% | 20 ms | pass |
| c2a74e6 | at the release | 406879 | 9 | 331 | 150 | 5.5 M | 3.7% | 16 ms | pass |
| c2a74e6 | at the leader | 40860 | 9 | 467 | 145 | 5.6 M | 1.2% | 12 ms | pass |
| c2a74e6 | one machine | 820518 | 9 | 456 | 164 | 5.6 M | 1.0% | 18 ms | pass |
| c2a74e6 | one machine | 931550 | 18 | 935 | 371 | 11.2 M | 1.4% | 19 ms | pass |
| c2a74e6 | at the leader | 962378 | 18 | 845 | 288 | 11.2 M | 4.1% | 15 ms | pass |
| c2a74e6 | five machines | 282148 | 9 | 380 | 80 | 5.6 M | 5.1% | 33 ms | passed then; now proves too little: d |
| f2be10e | at the release | 17141 | 30 | 1,210 | 658 | 18.2 M | 1.4% | 21 ms | pass |
| f2be10e | one machine | 41112 | 30 | 1,539 | 590 | 18.5 M | 1.1% | 20 ms | pass |
| f2be10e | one machine | 995281 | 30 | 1,489 | 641 | 18.5 M | 1.8% | 20 ms | pass |
| f2be10e | five machines | 362142 | 2 | 119 | 0 | 1.3 M | 6.2% | 31 ms | pass, with [planted stalls](#links-that-stand-still) |
| 9d3aa01 | one machine | 191263 | 15 | 734 | 283 | 9.1 M | 5.9% | 19 ms | pass |
| 9d3aa01 | at the release | 262414 | 15 | 595 | 265 | 8.9 M | 0.8% | 19 ms | pass |
| 9d3aa01 | one machine | 652466 | 15 | 782 | 261 | 9.1 M | 0.9% | 21 ms | **fail**: a |
| 9d3aa01 | at the release | 676181 | 15 | 529 | 280 | 8.9 M | 2.3% | 19 ms | pass |
| 9d3aa01 | one machine | 824625 | 15 | 785 | 278 | 9.1 M | 0.5% | 20 ms | pass |
| 9d3aa01 | five machines | 703138 | 9 | 384 | 84 | 5.5 M | 7.3% | 39 ms | pass |
| 81d8cb0 | one machine | 431627 | 30 | 1,596 | 515 | 18.3 M | 0.9% | 23 ms | pass |
| 81d8cb0 | one machine | 386809 | 30 | 1,405 | 550 | 18.3 M | 5.2% | 32 ms | pass |
| 81d8cb0 | one machine | 270915 | 30 | 1,479 | 528 | 18.2 M | 1.0% | 21 ms | **fail**: defect 14 |
| 81d8cb0 | at the release | 741595 | 20 | 734 | 330 | 11.7 M | 7.5% | 21 ms | pass |
| 81d8cb0 | five machines | 180216 | 8 | 416 | 87 | 4.8 M | 3.4% | 245 ms | **fail**: b |
| 70609bf | one machine | 557178 | 30 | 1,470 | 540 | 18.3 M | 0.6% | 20 ms | pass |
| 70609bf | one machine | 764346 | 30 | 1,562 | 536 | 18.2 M | 0.6% | 20 ms | pass |
| 70609bf | one machine | 864787 | 30 | 1,457 | 539 | 18.2 M | 0.9% | 23 ms | pass |
| 70609bf | at the release | 816245 | 20 | 725 | 344 | 11.8 M | 2.5% | 21 ms | **fail**: a |
| 70609bf | five machines | 461046 | 8 | 402 | 82 | 4.8 M | 9.0% | 38 ms | pass |
| b99e21b | one machine | 589290 | 12 | 618 | 201 | 7.3 M | 0.6% | 20 ms | pass |
| b99e21b | one machine | 589987 | 12 | 620 | 208 | 7.3 M | 0.6% | 19 ms | pass |
| b99e21b | one machine | 455805 | 12 | 616 | 208 | 7.3 M | 0.5% | 21 ms | **fail**: a |
| b99e21b | at the release | 279565 | 12 | 410 | 206 | 7.1 M | 10.6% | 20 ms | pass |
| 0311565 | five machines | 22493 | 6 | 326 | 32 | 3.6 M | 4.3% | 46 ms | pass |
| 0311565 | five machines | 182538 | 8 | 397 | 75 | 4.8 M | 8.3% | 61 ms | **fail**: c |

Four more runs at 0311565 could not go on past their first seconds, for want of `nft`. Until 81d8cb0 the faults across machines came by the
clock, so at most 15 in a run began during an operation, and whole hosts were frozen too.

- **a. The silence after a kill.** The checker took a slot to have died with a killed owner only if it was then silent for a whole
  lease, 2 s. The protocol counts 2.2 s from the last *renewal*, which is before the kill. In each of these runs a slot was silent for 1.99 s,
  so the checker reported a second owner, and the dead flows as lost or wrongly reset. The verdicts stand. b2b1394
  [replaced the limit](#the-silence-after-a-kill) with the protocol's.
- **b. One path stood still for 266 ms**, from the client to one switch, with no move open. The instance on that switch's host served the other
  switches on time. The packets then came out within about 5 ms, and a switch that had itself been late would have spread them over 22.
  In 12 minutes of plain UDP afterwards, with no Ferry running, the link between the same two machines stood still once, for 259 ms, in the other direction.
- **c. A slow host.** 370 packets took over 50 ms within a second or so, as a `scale 1` put all the traffic on a virtual machine that
  lost a fifth of its time to others. Every path through that host was slow before the moves began, and no other was. Later runs used other machines.
- **d. Late on a link that the tier may have filled.** The run passed, and was judged again after 9fffc37. 24 packets took up to 64 ms, as two links into one
  host stood still together for 54 and 64 ms. An operation was running, and an instance on that host had just been frozen. We did not then record what the
  hosts sent, so we cannot say whose doing the stall was.

Before those:

| commit | runs | passed | the others |
| --- | --- | --- | --- |
| 896ac7a to f8416ea | 12, of 2 to 16 minutes, on a loaded machine | 1, before defect 3 was looked for | Defects 2 to 7, and pauses under that load. One was too blind. |
| 6e8f1aa | 3 of 30 minutes | 1 | Seed 134142: defect 8. Seed 629705: 9 and 10. |
| 6e8f1aa | 1 on five machines, and a rehearsal before it | 0 | Seed 865096: defect 11. |
| 6e8f1aa | 3 aimed at defect 5 | 3 | |
| 5ad264e | 3 of 20 minutes | 1 | Seeds 109839 and 222682: changes of owner that the checker [did not yet know](#what-the-log-does-not-know). Two were traced, and a third was not. |
| 87ee005 | 4 at the release | 1 | Defect 8, five times in two runs. One was too blind. |
| 6022a92 | 3 at the release | 3 | One passed only once the checker was mended. |
| 87ee005, 6022a92 | 8, of 4 to 14 minutes | 7 | One was too blind. |

The runs that tried the fix of defect 11 are in [its journal](backlogs.md).

## After histories, voters, markers and shedding

Much of the protocol changed at once after d8808e3. Someone who wrote none of it ran the audit as the code moved, and attacked the new parts.
The machine was busy with other work, and each run had four cores. [The ledger](../runs/audit-runs.md#the-result-at-41e1af9) has the runs of the last commit. These came before:

| commit | seed | minutes | faults | switches terminated | packets | longest delay | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6b5e606 | 223498, `--narrow` | 4 | 70 | | 2.5 M | 10 ms | pass |
| 6b5e606 | 776586 | 5 | 99 | | 3.1 M | 15 ms | pass |
| d9a8c00 | 141195 | 8 | 155 | 10 | 5.0 M | 21 ms | pass |
| b28cf98 | 548841, `--at-release` | 6 | 113 | 10 | 3.6 M | 13 ms | pass |
| b28cf98 | 196344 | 8 | 143 | 19 | 4.9 M | 19 ms | pass |
| 9385280 | 343590 | 7 | 130 | 19 | 4.3 M | 17 ms | **fail**: 38 echoes wrongly refused |
| 6026c4f | 562492, `--narrow` | 7 | 129 | 15 | 4.3 M | 23 ms | **fail**: 70 likewise |

### A quarantine that ends by the watermark

**The problem.** Both failures were new echoes that an heir refused after its timeout had run out. In the first run there were four bursts, 0.6 to 2.7 s late.
Three came while a switch was dead, and the fourth just after an instance had been frozen. Since cdc3404 a quarantine ends by the watermark, so that an old
flow's packet which has waited is not remapped. The protocol said so, and the checker still went by the clock. UDP hid it, since it is allowed two timeouts.

**Options.** Allowing four leases always was only reasoned about: it would double the wait that an heir may take here, with no fault at all. The checker now allows half a
second, and more only from the start of a fault that may silence a switch or keep a packet in one, while that lasts, and up to four leases. That is
looser than before, by what the protocol gave away. Both whole records pass under it. The second run had begun before the mend, and was judged without it first.

**A wrong guess.** We first counted only faults between the heir and a switch, which was enough for the first record. But a switch tells of its oldest packet
for *any* worker. So one stalled instance lengthens every quarantine in the tier, and DNS may then be refused until 15 s after a death.

### Terminating switches

**The problem.** A switch on SIGTERM loses nothing only if the router stops sending to it, and the audit's flows each keep to one switch.

**Options.** Sending those flows through another switch was only reasoned about. It would reorder a flow lawfully, and so need a new excuse in
the checks of order and of closing. We take the route away in the client's kernel, which also stops the kernel's own streams. A send that fails
was never recorded, so no rule for packets changed.

**Can it fail?** With `FERRY_DRAIN_TIMEOUT=1ms` a switch takes nothing while the router has yet to notice. Seed 424491 then failed, as it should,
with 2,693 packets lost in seven terminations.

### Attacks on what was new

Scripts that shared no code with Ferry or the audit ran `ferry` with a namespace for each node. They numbered every packet, and looked for copies,
reordering, remaps, two flows on a port, and packets that reached the wrong client. Timeouts were of seconds. They were not kept, and each ran once or
twice, between 6b5e606 and 9385280. Nine ran again at 41e1af9, and passed; those of overload and of keys did not run again. None found a wrong answer.

| attack | what happened |
| --- | --- |
| All three disks wiped, and the coordinators restarted | The old tier lost none of 20,348 packets. `scale`, `audit` and `init --new` were refused, with fresh keys too. After a false `--old-tier-stopped`, no slot was dealt out until the last old worker had gone. |
| One backup restored three times: with all nodes heard, one instance unheard, or most switches unheard. And once with four switches that it lacked | It waited for each unheard switch, and served 4 s after the cut ended. Every old flow was refused. |
| Ten switches terminated during rescales, with an instance frozen or cut off for up to 6 s | None of 201,459 packets was lost. |
| Twelve changes between one and six switches, with the coordinators or the log stopped for 5 s at a random moment | None of 342,208 was lost. The longest delay was 143 ms, beside four other tiers on four cores. |
| 2,000 UDP flows that only their servers kept alive, through one death and two, with moves, and 500 new flows a second to the same server. Likewise 300 balanced ones | Each dead flow's client was refused when it spoke, and no live one's. |
| `timeouts.udp` lowered from 40 s to 3 s; then nothing, a death with new coordinators, or a restore from before it was raised | Open flows lived on, or were refused. None was remapped. |
| Two deaths with 6,000 old TCP connections to one server, which went on sending | None of 16,608 new connections was refused. 1,306 ports were used again towards that server, and no old segment passed. |
| 3,000 replies kept in a switch that was cut off, until after their flows' timeout | After 6.5 s all were delivered. After 8.1 s, which is over the four leases that are promised, none was. None reached another tenant. |
| Idempotency keys across restarts, and nine copies of a request as the leader was killed | Each was decided once. |
| Blind resets, strays, a peer on the wrong side, a retired VIP that joins the pool | As the documents say. |
| A stall of a second, and rescales, with a worker up to 34% busy | Nothing was shed or lost, of 6.1 million. |
| An overloaded worker rescaled, with the leader killed, either party frozen, a switch or the source terminated, or an instance killed; and by the autoscaler | Nothing was doubled, reordered or remapped. Where no node ended, what did not come out equalled what was counted as shed. |

**Worth knowing.** While old servers kept their streams going, *every* new UDP flow to those servers in the dead slots was refused: half of 10,193
after one death. That is the rule, which refuses each once, but a client that retries from a new port is refused again for as long as one stream lasts.

**Rescales under overload were slow where cores were short.** With the whole tier and its traffic on four cores they took 2 to 18 s, and holds reached
101 and 120 ms. With a core for each instance, on a later commit, they took 1.2 to 1.4 s, of which a party was frozen for one, and no hold was over 10 ms.
At 600,000 packets a second the script's own next hop was the bottleneck, and dropped 11 million. Markers then came back late, moves aborted, and
a rescale took 13 to 21 s. So a next hop that is itself overloaded slows moves, and more instances would not have helped it.

**Seven runs of the scripts failed by their own errors.** Five sent a malformed request, misread an answer, or had stopped the flows that they waited for.
One waited for the autoscaler to grow a tier that was 54% busy. In the last, six packets of an old UDP flow reached another tenant. The NAT log showed that
the flow had timed out under a living owner: the script's loop skipped its first flow, whose server thus fell silent for longer than the timeout and the
hold-down. With the loop mended, nothing was misdelivered.

Of 46 cases in which stock programs run through a tier, 29 passed at d9a8c00, against 22 at b04e135. The rest need what Ferry says it lacks, such as
fragments, IPv6 and paired addresses.
