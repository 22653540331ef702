# Judging a run

The [checker](checker.md) knows which packets went wrong. Whether a fault excuses them depends on who owned which slot when, which
only the tier knows, and often only afterwards. So a separate *judge* decides that. These choices were reasoned about; none was
measured against another.

**Record first, judge later.** Judging as the run goes would need the checker to hear of each release within
microseconds, on the packet path. Instead the run yields a `Recording`, which is plain data, and the judge is a pure
function of it. A test can plant any defect in a few lines, and what several hosts saw can be put together in one.

**Traps, not polling.** A step must strike "between the grant and the release", which lasts well under a millisecond.
Watching events and then acting misses that window. So the runner sets a *trap*: the node stops at the moment itself, until the runner has
struck. The price is that a trapped destination serves nothing meanwhile, so the runner may do nothing slow there:
targets come from what it already knows, a killed process is reaped by another thread, API calls are queued, and a
node with a trap set is not asked for its counters, because that request can wait 100 ms for the very thread that is
trapped. Traps are set 50 ms ahead of `after`, since an operation often begins at that same instant.

**Excuses follow the packet's own path.** The easy rule, that anything lost near a fault is excused, would hide the bugs that
matter: a lost packet of a slot that the dead worker had already released, or of a healthy slot behind it in a queue. So the judge
rebuilds each slot's owners from the releases and the log, and each switch's view from the tables that it applied. Two margins
could not be avoided, and [scenarios.md](../../crates/lab/README.md#the-edges-of-a-fault) gives them: packets already inside when a
fault strikes, and the backlog after it is mended.

**A second look at the margins.** Read against those rules, four excuses were wider than they had to be, and are gone: any loss in
the 500 ms after a mend, though no queue had been full; a loss behind a cut from a mere forwarder; a long pause just after a
fault; and refusals that a flood's own refusals seemed to account for. One was too narrow. A refusal excused only the last second
of its flow's packets, so on a machine that ran 1.4 s late a refused SYN counted as lost. Our first guess, that packets had
outlived their port's rest, was wrong. Delaying one switch by 1.4 s after a death made 502 such losses, and none once each refusal
also excused one packet of any age.

**A heavy slot.** The first rule for an even load took an instance's heaviest slot out of its load and compared the rest with the mean.
A planted test showed that it passed two heavy slots on one instance, which any planner could have parted. The slot
is now taken out of the mean too.

## What an overload may excuse

**The problem.** A review planted defects in the product, and the judge passed five kinds. It excused the shedding that a rescale had itself caused. It took a
sleeping worker for an overloaded one. It believed a switch that called a destroyed packet shed, or that shed without counting. And it read a moving slot's shedding
by whole intervals of 20 ms, which is longer than many moves, so that shedding all of a moving slot's packets looked like 14% more.

| planted defect | scenario | before | now | commit |
| --- | --- | --- | --- | --- |
| 0.7 ms more for each part of a move | `rescale-at-70`, with `shedding` and `max_delay` | passed 3 of 3 | fails `max_pause` | 2555ce5 |
| a stall of 180 ms as a move begins | the same | passed | fails `max_pause` | 2555ce5 |
| a worker sleeps, and switches shed for any queue | the same | 98% of the shedding was excused | none of 4,525 packets is | 6944c07 |
| accepted packets are destroyed, and called shed | `rescue-small` | passed | each switch's account is wrong | 947c5ca |
| shedding that no counter shows | the same | passed | likewise | 947c5ca |
| a moving slot sheds 15% of what would have passed | the same | passed 3 of 3 | caught in 2 runs of 9 | 6755c8d |

Each "now" but the last is one run. The last plant was caught as 6.3% more, and at real-time priority as 7.3%. The seven runs that missed it had ordinary priority on a
crowded machine, and workers that no longer counted waiting for a core as busy. The source then shed little or nothing during its moves, so there was nothing to compare.

**When do packets alone fill a worker?** An overload that begins during an operation is still an excuse if they do. We only reasoned about asking whether the time
on packets, less that on moves, is 95%. A worker that is working off the queue from a stall would pass that, and one whose moves take a third of its time could not. So the
judge multiplies what the runner offered by what a packet costs, and takes the cost from before the operation if that is lower.

**The judge reads the thread's CPU clock itself,** once a turn, and counts no turn that handled nothing. So neither a mistake in the driver's measure nor a thread that polls can
make an excuse. Beside a product that still went by the wall clock, it found 1,800 to 2,900 packets shed with no overloaded worker in each of three runs.

**What that costs.** A worker that gets under 95% of a core is never overloaded, however much it is offered, and so may shed nothing. Beside dozens of compilers,
`rescue-small` at ordinary priority then delayed packets by up to 7 s, and failed most runs. A scenario with an overload needs cores of its own.

**Late refusals** (43316bd). A refusal does not say which packet it answers, so the checker gave it to the flow's last. If that was a second SYN, which then came out or
was shed, the first was called lost. The answer now passes back to the packet before.
