# The planner

The planner has to even out two things at once, flows and packet load, while moving few flows between few pairs of
workers, on the leader's only thread. Flows are nearly the same in every slot. Load is not: at zipf 1.0 one slot can
carry four workers' worth. A *share* below is the mean load of a worker.

## What it does

1. **Pour.** The surplus of the fuller workers is laid end to end, and the emptier ones cut it into runs. This looks at
   flows only, moves the least that can be moved, and makes about as many pairs of source and destination as there are workers.
2. **Trade.** While some worker is more than 3% over the mean on either count, the worst exchanges single slots with the
   workers that best complement it. Each step lowers the sum of the squared excesses.

A tier within 5% is left alone. With too few flows or packets to mean anything, the weights lean on the count of slots.

## Measured

Flows were thrown at random into slots, with zipf load over flows. Each figure is the worst of five seeds, on a shared
machine. "Flows" and "load" are the busiest worker over the mean; "top" is the heaviest single slot on the same scale, so
load cannot be below it.

| slots, workers | zipf | flows | load | top | moved (least) | pairs | ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,048, 5 → 8 | 0.8 | 1.012 | 1.029 | 0.10 | 0.377 (0.375) | 11 | 0.1 |
| 2,048, 8 → 5 | 0.8 | 1.013 | 1.030 | 0.06 | 0.375 (0.375) | 8 | 0.1 |
| 16,384, 40 → 64 | 0 | 1.004 | 1.004 | 0.01 | 0.375 (0.375) | 68 | 0.7 |
| 16,384, 40 → 64 | 0.8 | 1.030 | 1.034 | 0.68 | 0.402 (0.375) | 189 | 3.8 |
| 16,384, 40 → 64 | 1.0 | 1.030 | 4.511 | 4.13 | 0.417 (0.375) | 190 | 4.0 |
| 16,384, 64 → 40 | 0.8 | 1.030 | 1.030 | 0.43 | 0.389 (0.375) | 112 | 3.9 |
| 16,384, 64 → 63 | 0.8 | 1.030 | 1.031 | 0.67 | 0.051 (0.016) | 151 | 3.7 |
| 163,840, 400 → 640 | 0 | 1.004 | 1.004 | 0.01 | 0.375 (0.375) | 679 | 12 |
| 163,840, 400 → 640 | 1.0 | 1.030 | 38.2 | 37.9 | 0.420 (0.375) | 1,788 | 58 |
| 64, 5 → 7 | 0.8 | 1.031 | 1.030 | 0.34 | 0.533 (0.286) | 21 | 0.1 |

The last row is the weak spot: with nine slots a worker, evenness to 3% is bought with nearly twice the least movement.
The 64 → 63 row starts from a layout that had never been evened for load, and pays for that too.

## Options tried

All on 16,384 slots, 40 → 64. They differ in which slots count as *giants*. A giant is pinned where it is, and counted as just
heavy enough to fill its worker.

| option | zipf | load | moved | pairs | |
| --- | --- | --- | --- | --- | --- |
| pour only | 0.8 | 1.854 | 0.375 | 68 | misses the bar |
| every slot over half a share is a giant | 0.8 | 1.401 | 0.389 | 136 | gives up where it need not |
| no giants | 0.8 | 1.034 | 0.402 | 189 | |
| no giants | 1.0 | 4.135 | 0.482 | 588 | strips the giants' workers of flows, for a peak 8% lower |
| only slots over a whole share are giants | 1.0 | 4.514 | 0.442 | 323 | at 640 workers: up to 135 ms, and noise set off new plans |
| **giants from half a share, once one is over a whole** | 1.0 | 4.511 | 0.417 | 190 | kept |

Our first guess was the second row.
Only the run without giants, made for this table, showed that a slot of 0.68 shares can be evened out after all.

Smaller things: aiming at 4.5% instead of 3% moved 0.386 against 0.389, and leaves no margin for noise. Counting a worker's excess
from 3% over the mean, instead of 1.5%, took 259 pairs against 190. Preferring slots that are moving anyway made a difference only with
coarse slots (0.559 against 0.590 moved, with 64). Sorting all slots and dealing them out afresh was not measured: it
moves nearly everything.

## Stability

Each result was planned again with ±3% noise on load and ±2% on flows. In the 90 runs of 16,384 slots and more, that gave
a second plan once, at 640 workers with giants.

The property tests failed twice. First, a tier 5 to 6% uneven was left alone because the plan did not make it more even by the
three percentage points then required; two are now enough. Second, the test expected noise never to set off a plan, even for a
tier that had been left alone just inside the tolerance. No threshold can promise that, so it now expects it only after a plan was
made.

## A handful of flows

With a few flows the planner evens out slots, and used to leave the flows where they fell: the scenario `almost-no-traffic`, which has
three flows, failed 55 runs of 96, with up to all of them on one instance. A last pass now swaps slots until they are spread. The judge was
wrong too, since three flows on two instances cannot come within 1.25 times the mean, and it now allows the mean rounded up.

That scenario still failed about one run in six. It replaces one of its three flows each second, and the leader planned from
figures up to half a second old. Having a worker report at once was no cure by itself (5 runs of 96 failed, against 6 of 48
without), because the new flow often opens after the plan is made. Waiting for the next regular figures would have slowed every
small tier's operations, and was not tried.

So there are two parts. A worker with at most 16 flows reports a slot as soon as its count changes, up to 16 times between two
regular reports. And before the leader ends an operation on a nearly idle tier, it *touches up*: it runs the last pass again on the
latest figures, three times at most. Nothing waits, and a tier with real traffic does neither.

| | runs | failed on balance |
| --- | --- | --- |
| before, on a busy machine | 200 | 33 |
| after, on the same | 240 | 8 |
| after, on a quiet machine | 272 | 2 |

What is left has two causes, which we inferred from the runs' counts and times:

- **A UDP flow ends by going silent**, so the tier holds it for two more minutes while the judge has stopped counting it. Seven of
  the ten failures were on two instances, with four or five flows in the tier's last count against the judge's three. Three and
  two is even, but the three may be the live ones. Swapping slots that have had packets for those that have not would help only
  with flows that fell silent a second ago or more, and would chase noise on a tier with a few dozen. It was not tried.
- **A flow can open after the last look**, while the end of the operation is being logged. The other three were in the first
  operation, which the change of leader brings to its end at about the time of a replacement.

**All of that has since been deleted.** It served a rule of our own judge and no user: nobody cares where three flows are, and it put a
branch in the packet path. The judge now counts slots in a tier with fewer than 1,000 flows an instance, and the planner leans on the
number of slots up to the same figure, where it had stopped at 64. The last commit that has the touch-up is b04e135.
