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
  so it is no leak for each term. We suspect the allocator, and have not shown it.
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
