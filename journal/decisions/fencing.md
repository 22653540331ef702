# When to declare a worker dead

**The problem.** A fence kills every flow of a worker, so a wrong one is the worst thing that Ferry can do by
itself. A late one leaves customers without a reset. The target is 5 s from a death to the first reset.

**The rule.** The leader fences a worker when it has not heard from it for a lease (2 s), *and* enough switches to
deny it a majority have been reporting it silent for three eighths of a lease. The options that we rejected, by
reasoning:

- *The leader's silence alone* fences a healthy worker whose link to the coordinators is down, although the
  switches keep its lease alive for just that case.
- *Both silences, at one instant.* When a partition heals, the switches' reports that everyone is silent race the
  workers' own. If they win, the whole tier is fenced. Hence the suspicion must last for longer than it takes a
  worker to ask every switch again, and a coordinator that was itself frozen starts its suspicions afresh.
- *Any message counts as life.* A worker that can send and not receive would be heard for ever, with no lease. So
  switches count only requests that say "I have a lease", and the leader counts from the first lease that it sent
  in vain. A worker that has no lease because the log is down is not held to blame.

Followers hear the same reports and run the same clocks. Otherwise a change of leader just before the heirs were
due would start the five seconds again.

**When the wait begins.** At first the 2.2 s began when enough switches had the fence. But a dead worker has by then
gone 2 s without a renewal, so the lease was waited out twice. Now the wait counts from the last renewal that there can
have been ([the rule](../../docs/design/failover.md)). From the fault to the heirs, on small real tiers:

| | from the fence | from the last renewal |
| --- | --- | --- |
| killed | 4.0–4.3 s | 2.1–2.3 s |
| killed, and started again | 2.9–3.5 s | 2.1 s |
| killed, with every switch 1.5 s late | 7.2 s | 4.9 s (one run) |
| killed, and the switches do not hear the leader | until that was mended | 4.2 s (one run) |

What we learned on the way to that rule:

- *The switches' last renewals are not enough.* The leader may have renewed a worker that no switch has heard for an hour.
- *Nor is this leader's last renewal.* It knows nothing of its predecessor's, except that they came before its election. That
  alone would start the wait again with each new leader, so the age of the fence bounds them too.
- *The model's first counterexample* was a request heard before the fence and answered after the expiry. The code already
  checked for the fence as it answered, and the model only as it heard. Under the old, longer wait the difference had not mattered.
- *A restore* fences the owners in the backup on behalf of whoever holds their slots now. When the old owners were last renewed
  says nothing of the present owners' leases, so it is not used. That was found by reading, and has a test, but is not in the
  model.
- *The price.* Switches have less time to [vouch](port-blocks.md) that a dead owner kept to half of
  its ports. If one of the first to have the fence has restarted since the death, and the rest are late, the heir rests both
  halves where it might have rested one. That is safe. Only reasoned.

A leader that dies just before the fence still costs a whole wait from the election. When the log's leader died too, heirs took
4.8 s in all.

The simulator's random seeds seldom catch a wait that is too short, so each condition has a scripted race. We broke the code in
seven ways, and each failed one of them.

A leader that the switches do not hear cannot tell them from late ones. It gives way only when a fence has failed to reach
enough of them for a whole lease, so mere lag seldom changes the leader.

**A hole in the first design.** "A restarted switch renews nothing until it knows who is fenced" is not enough. If
the old process is still running behind a partition, the worker counts the old life and the leader counts the new
one, and the two majorities need not meet. A switch must therefore come back at the address that it had, where only
one process can be bound. A worker may come back anywhere, but at a new address it waits until the old life has
been fenced, so that two processes with one name cannot fence each other in turn.

## When most switches are dead

Take three switches, and two worlds. In one, two switches and an owner are dead. In the other, those three are cut off together, and
the owner serves on under their lease, as it must if traffic is to need no coordinator. The coordinators and the third switch hear
exactly the same in both, so whatever names an heir in the first makes two owners in the second. A scripted race plays both, and the
model's `WaitWithTooFewSwitches` is the counterexample. What else could be done was only reasoned about.

- *A larger quorum to renew.* Those that renew and those that fence must overlap. For one switch to be enough to fence, all must renew,
  and then one dead switch stops the whole tier whenever the log is away.
- *Shrinking the quorum as switches die.* The owner must first confirm that it no longer counts them. That helps only if it outlives
  them by over a second, and leaves a tier whose last switch can keep a cut-off owner leased or, by dying, block every fence.

So it takes knowledge from outside, which is what `ferry forget` is. That did not work at first: a forgotten switch counted towards
the expiry, but cast no vote for the fence. Now one that the table does not list counts as having lost every worker. One real
vote is still needed, or a leader that was itself cut off would fence everyone.

## Flows that were moved to the doomed

The [audit](../../audit/README.md) cut an instance off for 1.88 s. The leader kept retrying its moves, and 10 ms after the cut ended two of them
went through, on the last of the instance's lease. The switches' reports were a quarter of a second old, so it was then fenced, and the flows
of two healthy instances died with it. A destination already refused a move if it had no lease, but a fence can come before the lease is out.

The documents allowed this, so the checker could have been told to excuse it. But nothing forced the leader to give flows to a worker that it was
about to fence. Sparing a worker because a source has just heard it would mend only this case, and not one that stays cut off from everyone else.
So the leader now plans and grants no move to a worker that it suspects. Suspicion must last 0.75 s before a fence, which is longer than a
granted move stays open. We ask that the leader has lost touch as well: in a tier of two switches, one that hears no worker makes suspects of them all.

## A leader that dies just before the fence

A new leader used to wait 2.2 s from its election, for whatever its predecessor had renewed. If that one died just before it would have fenced a
dead owner, the waits added up: 2 s of silence, 0.85 s to take over, and 2.2 s. The auditor aimed eight runs at this, and heirs came after as much as
5.05 s. But a leader renews only what was asked before a write of its own, and the election proves that the head which it replaced was the last such
write. So the wait now counts from when the new leader first saw that head, and the time to take over is not added. In the simulator, heirs
serve within 4.4 s wherever the leader's death falls. The model has the new rule too.
