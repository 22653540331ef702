# Switches that come and go

**The problem.** A lease needed a majority of the switches that the configuration *declared*, and that number could never change. So the runbook
said to declare more than you ran. With 8 declared and 3 running, `status` said "3 of 3", and a real ping lost 73% of its packets in 6 s without
coordinators. A fourth switch in a tier of three was refused. And SIGTERM ended a switch at once, with whatever it had accepted.

## Changing the quorum

To count the switches that the table lists is not enough. A majority of {0, 1, 2} need not meet a majority of {0, …, 6}, and any node may
be late to hear which it is. The model has both halves of that naive change. `BlockLatestSetOnly` gives a fenced worker a lease after its expiry in 6
steps, and `ReplaceAtOnce` leaves no set with a majority in 4. Those two were modelled. The other options were only reasoned about.

- *One switch at a time, as in Raft.* Majorities of neighbouring sets meet. But our fence needs only a *blocking* set, and one switch of two blocks them
  and not three. Each step must also wait out a lease, so 200 switches would take minutes to start.
- *Joint consensus, with the worker counting by its own table.* The old set can then be dropped only once every worker has confirmed the new. A
  [stranded](stranded-workers.md) worker never does. Either it stalls all changes, or it is fenced, or its lease lapses as the switches that it knows retire.
- *A few fixed voters, and the rest learners.* That only makes the change rarer. Traffic would hang on three switches of 200, which an operator would have to know.
- **Joint consensus, with the switches saying what their renewals count for.** Each renewal names its sets and their majorities. What may be out of date
  is then a switch's table and not a worker's, and the leader already knows how to wait for switches: an old set ends just as a fenced worker's lease does.

The last one also deleted a rule. A worker used to be given slots only once its table listed a majority of the switches. Now a greeting has the address, and will do.

**What it costs.** A renewal is a few bytes longer. For about 3 s after a change a fence must block the old set too. When newcomers are a majority of the new set,
a suspicion starts again, since they have yet to miss the worker: by reasoning, heirs then come up to 1.75 s later.

**Dead switches keep their votes.** Voting them out by a timeout is now safe, and we chose not to. The leader cannot tell a dead switch from one that only it has lost,
and that one still helps to keep leases while the coordinators are away. It would not bring heirs either, because the old set could not expire. So `status` and an alert warn, and
`ferry forget` is the cure. One exception was needed: with one of three dead, the next to leave would propose a set with no majority, and wait 40 s in vain.

**Why the adoption waits 0.75 s.** A worker asks the switches in turn, over half a second. With a switch added every 160 ms and no wait, a stranded
worker never had a majority in any one set, and its lease lapsed. So a change takes about 0.8 s, and those that come meanwhile share the next.

## SIGTERM

A switch cannot see the routes to it, so it takes a second with no packet to mean that they have moved. A fixed delay, as Kubernetes's `preStop` has, is too short for one router and
wasteful with another (reasoned). Only packets that belong to some slot count: at first any datagram did, and a VXLAN network's ARP would have kept every switch until its timeout.

A switch that exits always leaves the voters, even if it is only being restarted, because nobody knows that it will be back. That costs 0.8 s. It also means that a tier of two
switches keeps its quorum while one restarts, which it did not before. The vote goes *after* the traffic: the last switch of a tier needs its own vote for as long as it has packets.

## What went wrong

- **We deleted too much of the old rule.** It had also kept slots from a worker that had *no* table, which can be greeted by nobody. Seed 1000000942 made such a spare an heir, and it was then fenced.
- **A new tier dealt its slots to a spare 27 ms before it fenced it** (seed 20023166, one of 600,000). Moves already avoided such a worker, and first owners and heirs did not.
- **A tier that starts with one switch of three depends on that one** until the others have become voters. If it dies for good before then, heirs wait for `ferry forget`. Two
  seeds of 600,000 did that, and the simulator's operator now does as `status` tells it. Before, such a tier had no quorum at all until a second switch came.
- **A switch that had stopped renewing could get its set adopted**, if it was proposed just as it finished. Writing the model showed it, and a race then failed. 1,500 seeds had not.
- **A switch that had SIGTERM before it had joined exited at once**, and its request to join then landed. In seed 3000005946, one of some 30,000 with
  such switches, it became a voter that never voted. It now waits for the answer. That mend then took the wait for a lull in its traffic, in about one seed in a thousand.
- **The last switch served on after it had given up its vote**, if thin traffic came back. We had seen that corner, and judged that it could only delay packets. In seed 2000705981 it
  ended flows: two workers that had lost only the leader had no lease, the switch said so, and they were fenced.
- **After the last switch had left, we made the next one a voter in the record that it joined by**, so that its traffic would have a quorum at once. But it might never hear of that, and
  a second switch then carried traffic with none (seed 2000100855). Now no switch takes a packet until a set has been adopted. That one rule replaced two special cases.
- **A new tier waited for ever for a quorum of two switches**, one of which was dead (4 seeds in 60,000). The old rule had had a way out, which we had lost.
- **Three of the first seventeen races passed without their rules**, until [each rule was taken out](mutants.md). In two, the timing let another rule do the work.
- **The first model was too large**: any sets, with a fence, had not finished after 100 s. The two promises are now checked apart, and the fenced worker against three fixed series of sets.
  It has three switches, and no late answers, which the older model of leases has.
- Adding four switches to three to set up a zombie delayed its fence past the adoption, which is how we learned of the cost above.

## Measured

All on a 32-core machine that other work shared, so the times are only indicative.

| | before | after |
| --- | --- | --- |
| 8 declared and 3 running: a real ping, for 6 s with no coordinator | 73% lost | none lost |
| the same tier: connections that open 10 s after an instance's crash | 12 of 20 | 20 of 20 |

The second row also owes something to the changes in how heirs use ports.

`switch-churn` terminates, adds and removes switches during rescales, at 316,000 packets a second. No run lost, doubled or reordered a packet.

| five fresh seeds | passed | the runner's own lateness, worst of each run | longest pause | longest delay of a moved flow's packet |
| --- | --- | --- | --- | --- |
| debug build, 8 cores, load average about 50 | **0 of 5** | 47 to 966 ms | 8 to 175 ms | 63 to 1,122 ms |
| release build, 16 cores, load average about 30 | 5 of 5 | 6 to 12 ms | 2.9 to 11.6 ms | 7.8 to 21.1 ms |

The first five failed on time alone, and we put that down to the machine. The runner itself was late in each, and one run of the same scenario with no step for the switches, on 8 cores
under a like load, held a packet for 84 ms with nothing moving. A switch exited 1.9 to 2.8 s after its SIGTERM; the longer when it had to wait for another's change of voters.

Before the last of those mends, 30,000 fresh seeds in which switches come and go had one failure. It had nothing to do with them: the checker judged a worker of a lost log by a restored backup's UDP timeout.

## Ready before anyone had its vote

Three seeds of some 100,000 kept a packet for 50 to 150 ms. In the two that we read, every switch had left, new ones had become the voters and were ready, and an owner
had no lease: it had asked them when they greeted it, before they had votes to give, and its next round was not yet due. A switch now greets the workers again
when it becomes a voter. Greeting only those with slots was not enough: in one seed of 250,000, a slot flipped to another just then.
