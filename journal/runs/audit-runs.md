# The audit's ledger

The earlier runs of [the audit](../../audit/README.md), and what they found. [Judging from outside](../decisions/audit.md) has the reasons for its rules,
and [some more runs](../decisions/audit.md#after-histories-voters-markers-and-shedding).

## Beside the audit, at efad086

[The results](audit-results.md#the-result) have the totals. The median scenario had under 2% of its time stolen, and the worst 16%. No failure below is explained by that alone.

**`rescue` on eight cores is far worse than it was.** After its scale ten workers and eight switches want more than the machine has. These are all the runs but one rehearsal. Those with no pinning at other commits are on UDP, two on each of two machines.

| commit | pinned | runs | settled in, s | latest packet, s |
| --- | --- | --- | --- | --- |
| efad086 | yes, on six cores | 10 | 2.5 to 8.1 | 6.4 to 13 |
| efad086 | no | 14 | 2.9 to 30 | 0.9 to 28 |
| efad086, in turn with the next row on one machine and the same seeds | no | 6 | 20 to 28 | 17 to 26 |
| ea7ab77 | no | 3 | 1.1 to 1.3 | 0.31 to 0.46 |
| 2ccfed3 | no | 4 | 1.2 to 1.5 | 0.34 to 0.46 |
| 3e2c36a, the next commit | no | 4 | 1.2 to 19 | 1.9 to 18 |
| 75970a5, 094fbe4, e4ff95c, e5a660c, d58f299 | no | 20 | 2.0 to 34 | 0.8 to 29 |

None passed, since a packet may take only 250 ms. Besides, 30 of the 51 unpinned runs were invalid, since the runner fell behind too. The change is 3e2c36a, which counts only time on a core as busy. A worker that
shares its core is then never saturated, so nothing is shed and the stores fill for seconds. It is not the host: a pinned run with 0.05% stolen took 7.3 s. It is not mended.

In every one of these runs the workers processed exactly as many packets as the switches accepted. Seven of the ten pinned runs count packets as lost. In six, 69 to 2,378 were shed when the judge saw no overloaded worker.
In seed 3247339739, 94,875 never came out, and the switches' edge sockets had dropped 2,026 bundles. Each unpinned run with a loss also had such shedding or a socket that overflowed. Losses were not matched to those drops one by one.

**The other failures**, none of which is mended:

| run | seed | what happened |
| --- | --- | --- |
| simulator | 1998004969 | 55.7 ms. A hold lasted 32 ms for a mute next hop, while a tier was being drained onto one worker. |
| simulator | 1998006266 | 50.6 ms. Two such holds for one destination ended 2 ms apart, and it took up the second 16 ms later. |
| simulator | 1000001998000874 | 255 ms. Two instances left, and all their slots came to one worker within 60 ms. Its own moves then aborted. |
| `all-at-one-instant`, UDP | 3427596592 | A scale at the instant that traffic began was complete with 1.34 times the mean of flows. The drain before it was as uneven, so the plans probably went by reports from during the fill. That was not shown. |
| late switches, source killed at the release | 325967096, 3115796345, 2375864470 | 78 to 174 packets of released slots were shed, and counted. In the run that we traced that was 20 to 40 ms after the death, while the dead source's last word still held. The judge saw no overloaded worker then. |

The last is one of six variants of `rescue-small` that were written to provoke redirects: 140,000 packets a second, two of three switches 500 ms late, and at the release or the flip a killed source, a frozen log, a destination that is killed, frozen or cut off,
or no fault. Each ran four times. Nothing counts redirects, so the runs do not show that any was sent.

**`make mutants` did not build**, since two rules put an expression of the wrong type, and `--check` compiles nothing. With those mended (e8620fb), seven of 454 survived.
Two now have new tests, and two name other tests that do fail. These three have none among the quick tests, so `make mutants` fails:

- What a hold had no room for is asked for as soon as it ends.
- A store that was full before a hold does not abort it.
- Of rings and datagrams, the older get more of a worker.

Each has since been given a test that fails without it.

**Rehearsals**, at 3e443fc. An audit of 70 s passed, as did one run of the matrix, and `rescue` was invalid. Of the six variants three passed, one failed as above, and two set their fault too late for it to come. An audit with 40,000 packets a second and 30,000 flows failed (274937):
the audit's own socket overflowed for 56% of it, and it reported five packets lost and 2,612 flows not expired. The flow that we traced had been renewed while the audit was blind. At d58f299, 30,800 seeds passed.

## The runs from 6612e7d to 5c7bc84

There were 24 runs of 80 s, with fresh seeds. The first twenty ran five at a time on three or four cores each, and the last four two at a time on eight. None was repeated. **Fifteen passed, and nine failed**: five because the audit was out of date,
and four on refusals that came late. The last commit tested was **5c7bc84**, and **its four runs passed**. Three of the five before them failed, and nothing was mended for that in between.
The nineteen runs that could be judged had some 15 million packets, 1,162 operations and 362 faults. No packet was doubled, reordered or changed, no flow was remapped, and no port or slot had two owners.

| commit | transport | options | rings | seed | operations | faults | stalled | longest delay | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6612e7d | rings | `--shared-hosts 1` | 30 | 964465 | 65 | 20 | 8.2% |  | **fail** |
| 6612e7d | mixed | `--shared-hosts 2 --at-release` | 16 | 25469 | 49 | 18 | 6.1% |  | **fail** |
| 6612e7d | UDP |  | 0 | 785849 | 79 | 19 | 7.4% |  | **fail** |
| 6612e7d | UDP | `FERRY_FABRIC=udp` `--shared-hosts 2 --narrow` | 0 | 956447 | 58 | 19 | 6.5% |  | **fail** |
| 6612e7d | rings, pinned | `--shared-hosts 1` | 30 | 400891 | 48 | 21 | 4.3% |  | **fail** |
| 6612e7d | rings | `--shared-hosts 1` | 30 | 692928 | 56 | 20 | 17.6% | 11 ms | pass |
| 6612e7d | mixed | `--shared-hosts 2 --at-release` | 16 | 549991 | 39 | 20 | 15.4% | 11 ms | pass |
| 6612e7d | UDP |  | 0 | 912700 | 58 | 18 | 16.8% | 9 ms | pass |
| 6612e7d | UDP | `FERRY_FABRIC=udp` `--shared-hosts 2 --narrow` | 0 | 663914 | 62 | 18 | 17.8% | 12 ms | pass |
| 6612e7d | rings, pinned | `--shared-hosts 1` | 30 | 69718 | 74 | 19 | 8.0% | 9 ms | **fail** |
| 0a26dfa | rings | `--shared-hosts 1 --at-rings` | 30 | 276592 | 67 | 16 | 9.8% | 13 ms | pass |
| 0a26dfa | mixed | `--shared-hosts 2 --at-rings` | 16 | 66519 | 76 | 20 | 8.7% | 13 ms | pass |
| 0a26dfa | UDP | `FERRY_FABRIC=udp` `--shared-hosts 1 --at-rings` | 0 | 201332 | 78 | 24 | 8.0% | 22 ms | pass |
| 0a26dfa | UDP | `--at-release` | 0 | 699077 | 57 | 16 | 6.5% | 10 ms | pass |
| 0a26dfa | rings, pinned | `--shared-hosts 1 --at-rings` | 30 | 708243 | 80 | 20 | 2.5% | 6 ms | pass |
| e580197 | rings | `--shared-hosts 1 --at-rings` | 30 | 222713 | 55 | 23 | 36.2% | 17 ms | pass |
| e580197 | mixed | `--shared-hosts 2` | 16 | 782438 | 55 | 17 | 37.8% | 15 ms | pass |
| e580197 | UDP | `FERRY_FABRIC=udp` `--shared-hosts 1 --at-release` | 0 | 116606 | 41 | 14 | 35.0% | 16 ms | **fail** |
| e580197 | UDP | `--narrow` | 0 | 89731 | 51 | 21 | 38.7% | 19 ms | **fail** |
| e580197 | rings, pinned | `--shared-hosts 1` | 30 | 965839 | 60 | 20 | 16.9% | 9 ms | **fail** |
| 5c7bc84 | rings | `--shared-hosts 1 --at-rings` | 30 | 560386 | 80 | 19 | 18.1% | 26 ms | pass |
| 5c7bc84 | UDP |  | 0 | 986771 | 61 | 18 | 17.9% | 12 ms | pass |
| 5c7bc84 | UDP | `--at-release` | 0 | 97329 | 51 | 22 | 12.3% | 12 ms | pass |
| 5c7bc84 | rings | `--shared-hosts 1` | 30 | 619436 | 61 | 17 | 13.8% | 23 ms | pass |

*Rings* is the switches' own count as the run ended: 30 is every link. *Pinned* is `FERRY_CORES`, with the 13 packet threads on two of the run's four cores, and nothing kept off them.
*Stalled* is the share of the run in which some core was. The longest delay leaves out packets with a fault on their path, stalls, and waits for a core.

- **The first five failed because the audit was out of date.** It knew a worker by the port that it listens on, and workers had begun to send from
  [four others](../../docs/design/edge.md#leaving-the-tier). So it took every packet for damaged and lost. It now learns those ports from each process's `ferry_worker_source_port`, and any other
  sender still fails the run. The five records lack the ports, and cannot be judged again. The audit had also never met a ring, since each node had a network namespace of its own.
- **Four failed on twelve packets in all, and that is not mended.** Ten count as lost, and two as a late heir. The reports show seven of them, and each of those was in fact refused, but after 63 to 105 ms,
  where 50 are allowed. The other five came within 2 s of those, as did more late refusals, and were not traced one by one. In the two cases that we looked into, the nodes were waiting for a core for most of the time.
  The audit takes such waits off the delay of a packet that passes, and not off that of a refusal. So the likely cause is the busy machine, but no run on a quiet one has shown that.
  The four runs on eight cores had no such failure, which fits that cause. They are too few to prove it, and none was pinned or narrow.
- **These runs say little of promise 5.** The machine was busy with other work, and in all but one of the first fifteen that were judged some packets took over 50 ms with only a stall to excuse them: up to 6,662 of 743,000.
  In the last four, in the table's order, 0, 22, 20 and 0 did, of over 800,000 each. Those were not quiet either: the kernel counted 37%, 36%, 36% and 36% of their cores' time as stolen by the host.
  Threads that poll on a shared core are nearly always waiting for it, so in a pinned run that excuse covers almost any delay.
- **They are short, light, and on one machine.** Growth is judged only in a life of ten minutes, so it was not judged at all. At 10,000 packets a second no egress queue is meant to fill, and little is batched.
  The last runs of 30 minutes, and the last across machines, were [of d8808e3](#the-result-at-d8808e3), and much has changed since.

At 0a26dfa the ten scenarios of `make faults`, and six of `make matrix` drawn at random, also ran once on each transport, with fresh seeds. **31 passed, and one failed**:
`autoscaler` on UDP, with seed 4050472306. It lost, doubled and reordered nothing, and failed in two ways.

- Packets were up to 157 ms late around one rescale. Those at rest were up to 97 ms late just before it, which points to the busy machine.
- The operation after a death left the busiest instance with 1.32 times the mean. The dead instance had only the hot slot, and its replacement got only that. The hot flow had died with its owner,
  and came back in another slot, so three instances of four carried everything. That was a defect, and [is mended](../decisions/autoscaling.md#a-dead-owners-last-report).

## The result at 41e1af9

Three runs on UDP, side by side on four cores each. Of the seven before them, two failed on [a check that was then replaced](../decisions/audit.md#a-quarantine-that-ends-by-the-watermark).

| faults | seed | minutes | operations | faults dealt | switches terminated | packets | longest delay | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| at random | 861112 | 8 | 417 | 156 | 20 | 4.9 M | 23 ms | pass |
| at random, on narrow links | 833169 | 7 | 338 | 138 | 18 | 4.3 M | 22 ms | pass |
| at the release | 176276 | 7 | 250 | 141 | 14 | 4.3 M | 20 ms | pass |

## The result at d8808e3

The commit tested is **d8808e3**, in [sixteen runs](#runs) on virtual machines: 384 minutes, 239 million packets, 18,685 operations and 7,577 faults.
**Fifteen runs passed, and one failed.** No limit was changed, and no run was repeated.

- **We found no defect in Ferry.** The failure was [an error of the checker's](#the-run-that-failed), which missed the death of one slot.
  Its verdict stands. The error is now mended, but only 45 s of that record were left to judge again. It could also excuse too much, for a few
  seconds after a quiet slot's death, and the eleven runs beside it were not judged again.
- **Four later runs of 30 minutes all passed**, under the mended checker and the old one alike. The mend was final before any of them had ended.
- **No packet was doubled, reordered or changed, no flow was remapped, and no port or slot had two owners**, in any run.
  No heir was late, and memory and descriptors did not grow.
- **All three runs across five machines passed.**
- The audit before this one, of ba92dea, [passed six of twelve](#earlier-runs). Its two defects, 6 and 17, are fixed. The faults that caused 6
  came 66 times in the first twelve runs. No run aims at 17, which the simulator tests.

## Runs

All are of d8808e3, with fresh seeds. Faults are at random, unless they are [aimed](../../audit/README.md#how-it-works) at the release or at the leader. *Stalled* is the
share of the run in which some core was. The longest delay leaves out stalls, and packets that the checker knew to have a fault on their path.

| where | seed | minutes | operations | faults | packets | stalled | longest delay | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| one machine | 259691 | 30 | 1,439 | 581 | 18.7 M | 3.5% | 23 ms | pass |
| one machine | 427666 | 30 | 1,432 | 622 | 18.6 M | 2.4% | 22 ms | **fail**: [the checker's error](#the-run-that-failed) |
| one machine | 551022 | 30 | 1,534 | 622 | 18.7 M | 0.8% | 31 ms | pass |
| one machine | 894971 | 30 | 1,499 | 601 | 18.7 M | 1.8% | 21 ms | pass |
| one machine | 934691 | 30 | 1,441 | 657 | 18.7 M | 4.4% | 20 ms | pass |
| one machine | 988735 | 30 | 1,490 | 647 | 18.7 M | 5.0% | 21 ms | pass |
| one machine | 656883 | 15 | 722 | 271 | 9.3 M | 1.8% | 17 ms | pass |
| at the release | 119629 | 30 | 1,195 | 676 | 18.5 M | 2.7% | 20 ms | pass |
| at the leader | 452088 | 12 | 583 | 195 | 7.5 M | 1.5% | 14 ms | pass |
| five machines | 638385 | 9 | 409 | 76 | 5.6 M | 4.5% | 30 ms | pass |
| five machines | 317531 | 9 | 397 | 80 | 5.6 M | 7.7% | 33 ms | pass |
| five machines | 417293 | 9 | 392 | 83 | 5.6 M | 4.2% | 32 ms | pass |
| one machine, later | 3239 | 30 | 1,488 | 613 | 18.7 M | 2.1% | 21 ms | pass |
| one machine, later | 83823 | 30 | 1,554 | 628 | 18.7 M | 2.2% | 20 ms | pass |
| one machine, later | 635587 | 30 | 1,558 | 608 | 18.6 M | 2.2% | 20 ms | pass |
| one machine, later | 941250 | 30 | 1,552 | 617 | 18.6 M | 2.2% | 21 ms | pass |

In the first twelve, each machine has 8 cores. Five are a client and four hosts, with `--mtu 8900`, `--egress-guard 10ms` and `--slack 300ms`. Their faults were losses
of power, partitions, and freezes of single nodes as a move was open. One host was replaced before the first run, because its hypervisor
starved it even when idle. The verdicts are those of the checker at ca1726e. That of d8808e3 gives the same twelve.

The four later runs began after the failure, side by side on one machine of 32 cores. Their verdicts are those of the mended checker, at f4e2327.
That of ca1726e passes them too, and counts 14,377 deaths of slots where the mended one counts 13,460.

### The run that failed

Seed 427666 reports 90 packets lost, 15 flows wrongly reset and 8 wrongly refused, all in one slot. Its owner had been cut off for 2.25 s and was fenced.
31 slots died with it, and had heirs 4.45 s after the cut began. The checker saw 30 of those deaths. For the other it took a later, idle moment
for the silence, and a move in that moment for an escape. Given the true silence, it finds nothing in the run.
[The journal](../decisions/audit.md#a-death-that-the-checker-missed) has the evidence.

The rule was [then replaced](../decisions/audit.md#the-wait-for-an-heir). By that time only 45 s of the run's packets were left, round the cut. The old rule fails them,
and the new one finds nothing in them. That is not the whole run, so the verdict stands.

### Earlier runs

The journal has [those of ba92dea](../decisions/audit.md#the-runs-at-ba92dea) and [the rest](../decisions/audit.md#every-earlier-run). Their verdicts stand.

| commit | runs | passed | the others |
| --- | --- | --- | --- |
| ba92dea | 12 | 6 | Two failed on defect 6, and three on [errors of the audit's own](#the-checkers-errors). One proved too little, on a starved machine. None of the three across machines passed. |
| c2a74e6, 0296adf | 12 | 11 | Seed 282148, on five machines, passed then. By the present checker it proves too little. |
| f2be10e | 14 | 11 | Defects 15 and 16. One proved too little. |
| 9d3aa01 | 6 | 5 | A limit of the checker's that was stricter than the protocol. |
| 70609bf, 81d8cb0 | 10 | 7 | Defect 14. The same limit. A link between machines that stood still for 266 ms. |
| b99e21b, 0311565 | 10 | 4 | The same limit. A slow host. Four could not start. |
| before those | 38 | 17 | Defects 2 to 11, changes of owner that the checker did not yet know, pauses on a loaded machine, and three runs that were too blind. |

## Defects found

| | defect | found at | fix |
| --- | --- | --- | --- |
| 1 | The documented slot function gave the wrong slots: the key's halves are big-endian. | 896ac7a | protocol.md says so. |
| 2 | An instance that could send and not receive got heirs after 5.8 s. | 3821cbf | f217d1e: 4.6 s. |
| 3 | `cancel` answered while moves were open that then flipped. One told of 1 slot, and moved 63. | 3821cbf | 4e0d853: it waits for them. |
| 4 | A replaced operation's counts still rose in `history` after its end. | fae1dc5 | Late moves count for the running operation. |
| 5 | With the leader cut off from two switches of three, heirs waited for the cut to end: 9.6 s. | 561b576 | 941f975, 2b9c3e5: a follower takes over. |
| 6 | Two members of the log that restarted as the third woke from a freeze both tried to copy from it. The log stayed down for 5.5 s more, and heirs came after 8 and 10 s. Two restarted members had once been seen to wait over 2 s, too. | fae1dc5, and ba92dea, seeds 185537 and 188050 | a9d5323: a member copies only from a leader that has a quorum. |
| 7 | A switch's memory rose in steps and stayed: 13 to 28 MiB in 12 minutes. | fae1dc5 | Idle buffers are [given back](../decisions/switch-memory.md). |
| 8 | A source died in a move whose destination was cut off from the coordinators. The leader could neither ask nor fence it, so heirs waited for the cut to end: 6.6 s. | 6e8f1aa | The switches [carry the question and the answer](../decisions/stranded-workers.md). |
| 9 | An instance that was cut off from the leader did not hear of a switch's new life, and its lease lapsed. Packets waited up to 1.5 s. | 6e8f1aa | A new life [greets the workers](../decisions/stranded-workers.md). |
| 10 | Instances' memory crept, by 1 to 6 MiB in a long life. | 6e8f1aa | Buffers kept the room of the worst burst, and now [give it back](../decisions/instance-memory.md). |
| 11 | A returning switch's backlog left in one burst. Across machines, the hosts' queues lost 10,181 packets and reordered 31. | 6e8f1aa | A backlog is [spread out](../decisions/backlogs.md), and puts off hand-overs. |
| 12 | A late copy of a SYN opened a flow at an heir, and the dead owner's connection went on in it from a new port. **The audit missed this**, since it sent no late SYN. It does now, and catches the old code. | the simulator, seed 2865 | 53c5cd9: [it is reset](../decisions/flow-table.md#a-late-syn-at-an-heir). |
| 13 | A damaged log that lists more switches than the tier has made a count underflow. Only a build that checks overflows panicked. | the fuzzer, at 70609bf | ed2725e |
| 14 | A leader that woke from a freeze answered `history` from its old state, and told of a finished operation as running. | 81d8cb0, seed 270915 | f2be10e: a request waits for a write that began after it came. |
| 15 | Slots were moved to a worker that was about to be fenced, so flows of two healthy instances died with it. | f2be10e, seed 43143 | 3690b08: [no slot moves to one](../decisions/fencing.md#flows-that-were-moved-to-the-doomed). |
| 16 | A coordinator's memory crept, from 21 to 24 MiB in 13 minutes. | f2be10e, seed 40701 | d5e11ed: it [gives free memory back](../decisions/switch-memory.md). |
| 17 | If the leader died just before it would fence a dead owner, the heirs could take over 5 s. No run met this, but one came so near that we [aimed at it](../decisions/audit.md#the-runs-at-ba92dea), and saw 5.05 s. | ba92dea | a015efa: the wait counts from the old leader's last write, and not from the election. |

**Found by other means**, between 9d3aa01 and d8808e3: by reading, by the simulator and by other tests. The audit caught none of these.

| defect | fix |
| --- | --- |
| A change of configuration whose first step was invalid stopped every node's table for good. | 809356d |
| A change of configuration that was sent again could be logged twice, or be refused though it had been logged. | 91eaca9 |
| A living heir that was too new for a switch's table was fenced when it lost the leader. | df812c7 |
| A worker that woke from a freeze sent its backlog in one burst, and a slot that moved to it then could pause for over 50 ms. | 0a3eb0c, b2cb911 |
| `ferry who` could give a wrong answer as certain, after a lapsed lease or across a gap. | b979509, 18c27c2 |
| `ferry roll` took an instance that had only been fenced for one that was replaced, and could resume a roll that had finished. | 190b5f7, 48abe85, 75d0294 |
| A command could exit with 2, which says that nothing was changed, when something was. With `FERRY_API` set, `--dir` acted on the wrong tier. | 71b1b73 |
| A backup of an empty log succeeded, as did forgetting a switch that the tier cannot have. The API could answer with a reset in place of a refusal. | 56d17ce, 286701b, 79c94c9 |
| A restore could leave a slot with two owners, if its backup lacked a switch. | f5715c9 |
| A restore of a backup from before the first `scale` left running switches sending to fenced owners. | 042a9b2 |
| On a nearly idle tier, an instance that was cut off from the coordinators could hold up every operation. | 7499954 |

### The checker's errors

Four showed at ba92dea, and the last at d8808e3. Each check was replaced, with a test that the old one fails. Someone else then [planted defects](../decisions/audit.md#mending-the-checker)
against the first four, and tightened one, before any run of d8808e3 was judged. [Four more](../decisions/audit.md#the-wait-for-an-heir) got past the fifth, which was
tightened before it judged any new run. The journal has the errors from before these too.

| error | seed | fix |
| --- | --- | --- |
| A cut with one node on both sides was read as no cut. | 304235 | 3ee7eda |
| An heir that was cut off before it had sent anything was not known to be on a packet's path. | 185537 | a2a7c7d |
| `--slack` was taken out of an heir's five seconds. | 110937 | eeeccd5 |
| A reset that passed unseen closed its flow, and its copies counted as lost. The same run listed a partition's end 1.3 s too soon. | 448880 | 36c5104, ca1726e |
| A quiet slot's last gap was taken for its wait for an heir. That could hide a death, or date its end too late. | 427666 | 1e70a62, f4e2327 |

## The simulator and the fuzzer

These share Ferry's code, so they are no part of the audit. They ran beside it, on the code of d8808e3.

- Of 100,000 [simulated](../decisions/simulator.md) seeds from each of 0, 10⁹ and 10¹², none failed.
- Each of the twelve [fuzz targets](../decisions/fuzzing.md) took a million inputs with no failure. Their runs of 10 million were earlier: eleven
  at 70609bf, and `log` at 9d3aa01, after the fix of defect 13.
