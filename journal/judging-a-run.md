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
could not be avoided, and [scenarios.md](../docs/scenarios.md#the-edges-of-a-fault) gives them: packets already inside when a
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
