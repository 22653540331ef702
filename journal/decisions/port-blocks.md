# Which ports an heir must rest

This design has since been [replaced](hold-down.md).

**The problem.** Nobody knows which ports a dead owner was using, so its heir rested all of them for 120 s. With one
of four instances killed, 26% of all new NAT connections were refused for those two minutes, in a pool that was 4% used.

**What we built.** A slot's ports are two halves. An owner keeps to its home half, and the log records ahead of use when it may go
beyond. An heir of a slot that never did starts on the other half at once. `docs/protocol.md` had
the rules, as of b04e135. The hard part is that the record must be written while the
log may be down. So a worker says in its requests for a lease that it is *spilling* into the other half, and a majority of the
switches can stand in for the log, as they do for the lease. An heir already waits for a switch of every majority to have the
fence, so asking those what they saw adds no wait.

**Measured**, one run each on real processes, seed 1, on a machine that was busy with other work. Every verdict was a
pass but for the two fills that were meant to reach a refusal. NAT only, except in `owner-faults`.

| run | rest the whole slot | halves |
| --- | --- | --- |
| TCP, 1 of 4 killed, pool 4% used, 135 s | 16,683 refused: 25.9% for 120.0 s | **none** |
| the same with UDP | 16,547: 25.7% for 120.0 s | 16,492: 25.6% for 120.0 s |
| `owner-faults`: 1 of 8 killed; half NAT, a tenth UDP | 46,661: 9.0% until the run ended, 22.6 s | **8,226: 1.6%**, as long |
| `port-split`, pool 74% used | none refused, no move aborted | the same |
| a pool of 256,000 filled at once to 85% and to 88% | none refused | none refused |
| to 90% and to 92% | 5 and 43 refused | 6 and 40 refused |
| coordinators and log down for 9 s, while use grows from 16% to 85% | none refused | none refused |
| the same, and an owner killed before they return | 13,393 refused | 13,470 refused |
| instance CPU a packet, `owner-faults` and `port-split` | 3,215 and 4,137 ns | 3,181 and 4,243 ns |

The CPU figures are those of lightly loaded instances and show only that nothing large changed. A packet of an open
flow runs no new code, and a worker's turn gains a look at an empty set.

**We keep the halves.** They remove the refusal of NAT TCP in a tier with room, and lose nowhere. What they do not do:

- UDP and echoes are refused as before. That wait is not about ports: an old flow would pass for a new one.
- A slot opens at 37.5% of its ports, and the first to get there opens all of its worker's. It never closes but by
  a death. A tier that has once used a third of its pool is back to resting whole slots.
- After a second death within the 120 s, the heir rests the whole slot, as it does after any death of an earlier heir within the
  first 132 s of a new coordinator.
- An attacker has one bit less of a port to guess while its slot keeps to its home.

**Only reasoned about.**

- *Many small blocks* would help a fuller pool. But a flow takes a random port and can live for hours, so blocks
  seldom empty, and each new block would be a write that an outage must do without. With two there is one event in a
  slot's life.
- *The log alone* is simpler, but a tier could not grow past half of its pool while the log was down.
- *Closing a slot again* once its other half has drained races with a worker that is just starting to spill.
- *Logging the end of a rest.* The leader times it alone instead, and opens a slot that dies too young. That saves a
  record and a state, and costs the 132 s above.
- *Saying "spilling" at 60%* of the home half leaves time to ask the switches in their usual turn. Asking all of them at once leaves
  only one round trip to cover, so 75% is early enough: the fills above refused nothing early.

**How it is checked.** Two owners seldom draw the same port, so the simulator judges halves: an heir may hand out no
port from a half that an owner dead for less than the rest has touched. One ordinary seed in fifty has few enough
ports to spill, and all from 10¹² on have. With the switches never told of a spill (`--defect hide-spills`), 11 of 400
of those fail.

Each rule was then taken out in turn, over 2,000 such seeds. Trusting a half that still rests failed 45; needing no switch to
vouch for a dead owner, 53; needing only one, 2; spilling without the switches' answer, 4. No seed noticed a hand-over of a
spilling slot, or a destination that spills before its flip, so each has a script in `crates/sim/tests/races/ports.rs` that fails
without its rule. Nothing notices if a worker takes "open" from an older lineage's entry in its table: that check rests on
reasoning.
