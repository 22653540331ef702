# Keeping flows through a network outage

## The problem
At 8a53ebb8, forty instances whose links were down for 3 s lost all 4,000 open connections, and one instance served afterwards. No process had died.
The leader judged each silent worker alone, and a fence is final. Every checker passed this, since each excused the fence of any worker that had lost both the leader and the switches.

## The options
Only the last was built. The others were rejected by reasoning.

| option | for | against |
| --- | --- | --- |
| A longer lease | One number. | It delays every real failover, and only moves the cliff. |
| A fence that can be taken back | A worker would lose its flows only once a successor is in the log. | The rules of a move rest on a fence being final: once the source is fenced, the destination may discard its copy. Switches close the link, and expiry assumes that renewals have stopped for good. It gains nothing by itself either, since the first instance to return would still inherit from all the rest. |
| The leader counts silent workers | No new message. | A leader that starts as the network heals has seen no outage, and fences the last instance to return. One that was itself cut off sees an outage that never was. |
| The switches alone count | They watch from start to end. | When only the switches are cut off, a real death waits 10 s, though the leader heard everyone else. |
| **The switches keep the timers, and the leader can overrule them** | Both of the above. | One more list in a switch's report. |

The fence stays final, and is logged as late as it usefully can be: when the lease is over and a successor is in reach. What is left of the second option's gain is the time from the fence to the successors.
That is a few commits as a rule, but it is longer if the log fails just then, or for a worker that can send and not receive.

## The numbers
- **A majority, and more than two.** Kubernetes slows evictions when over 55% of a zone's nodes are unhealthy, which is where the idea comes from. A rack in our scenarios has two instances, and a small tier may have only three, so two never count unless they are the whole tier.
- **30 s.** It must outlast a 20 s outage that spares one instance. It runs only while some instance is heard. Otherwise a long outage would use it up, and the first link to return would inherit everything.
- **10 s of grace**, counted afresh at each return. It was first a fixed time. 18 of 7,500 seeds, whose leases are mostly 0.5 to 1.2 s, then failed to settle in their 10 s, so both timers are now counted in leases like all the others.

## What each part gains
All but the last have a rule in `tools/mutants/outages.toml`, with the race that fails without it.

| part | without it |
| --- | --- |
| No fence without a successor | A tier of one loses its flows after 2 s. |
| The hold | Three instances of four that are cut off lose theirs. |
| The grace | So does the last link to return. |
| An applicant waives both | Instances that all come back at new addresses could never join, since nobody is left to inherit. |
| Fence at 2.2 s and not 2.0, ask every switch after a cut, and report a return at once | A cut of 1.5 s ended one of two instances on real processes, before and after the hold was built. Its link was back, but TCP had backed off and the switches' reports were old. |

## On real processes
Each host had its own network namespace, on four cores in all, with the dev profile. The outages and the rack ran twice, before and after the last row above was built, and the death and the rows of five once. The cut of 1.5 s is from the second run.

| scenario | at 8a53ebb8 | now |
| --- | --- | --- |
| 40 instances cut off for 3 s | 4,000 reset, 1 serves | none reset, no accepted packet lost, 40 serve |
| the same for 20 s | not run | the same |
| the whole network down for 5 s, and the instances 1 s longer | all reset | none reset |
| two instances of four cut off for 1.5 s | one of them reset | none reset |
| the same for 2.5 s | both reset | both reset, as for a rack |
| one instance of four killed | | successors after 2.2 s |
| five of six cut off for 20 s, and one for 5 s more | not run | none reset |
| five of six killed | not run | held back for 30 s, then the survivor and two spares serve |
| a rack: 2 instances, 2 switches of 7, and the leader | | the scale that it interrupted completed after 2.8 s |

## The budget for availability
A connection may be reset only if its owner died, or was out of reach while others were not.

- **The simulator** judges by leases. To judge by faults would have proved little, since in most seeds some fault has touched every worker. The planted defect is a switch that reports one silent worker at a time.
- **The lab and the audit** judge by the faults that they struck, and demand the grace too.

The first version in the simulator failed 19 of 15,000 seeds. It had forgotten that a worker which joins is in reach. The second failed 3 of 21,000, and in two of those the fenced worker still had a fresh lease from a deposed leader.
The checker now accepts a fence while another worker is in reach. In the third, seed 500000000227, it was right: a worker that had been back for 0.3 s was fenced on old reports the instant that a spare joined.
So a successor must now have been in reach for half a lease.

## What failed
- **Asking the switches twice as often while unanswered.** A worker 900 ms away then got scraps of a lease, and was never replaced. It now asks them all once, at the first fresh answer.
- **A longer time to settle for seeds with the default lease.** An operation that waited for the fence still overran with a lease of 1.2 s. The time now stands still only while the status says that failover is held back, for 5.5 leases at most.
- **Counting a switch's own pause as an outage.** Its race passed without it. After every host has been paused no worker has a lease, so a switch that wakes finds them all silent anyway. It was deleted.

## Review
A review found that the fence and [the witnesses](../../docs/design/log.md#witnesses) counted differently. Half of the switches can call a worker lost, and it takes over half of the witnesses to store a fence.
With one switch of two dead, or two of four, a cut of 4 s put a fence in the log that could not take effect. The leader then refused that worker a lease, so its slots had no server until the switch was back, and then its flows ended.
The status said all the while that the tier could fail over. Now a coordinator counts as hearing the switches only with a majority of the witnesses, and fences no owner otherwise.

Two gaps stay, and both are within the budget, since the worker was out of reach while others were not:

- **The fence is final.** A worker that returns between its fence and its successors loses its flows. That is a few commits, up to a lease for a deaf worker, or longer if the log or the witnesses fail within a second of the fence.
- **Links that fail over 0.7 s apart.** When the first is due for its fence, the rest do not yet look silent. To wait longer would only move that figure, at the cost of every real failover.

The audit's allowance for a held failover also began whenever its own socket overflowed, or three instances were harmed for an instant. Neither can make a switch miss a worker for a second, so they no longer count.
The lab still allows the whole 30 s where an outage heals early and only the grace applies. The races check the grace.

## Links that fail one after another
The review's second gap had a cheaper answer than a longer wait for everybody. The switches need a second to call a worker silent, but the leader hears each worker four times a second, and so knows sooner that another is going.
It now holds a fence back while some other instance has been silent for between 0.4 and 1.9 s, and for no longer than 4 s after the first fell silent. A lone death or a rack's is fenced at 2.2 s as before.

`links_that_fail_one_after_another_end_no_flow` has tiers of 2 to 12 instances whose links fail 0.4 to 1.5 s apart, with most gone within 2.4 s. Some figure must remain: until a second link fails, the first looks just like a death, which must be failed over in five seconds.
