# The second fixes of format 8

These are the fixes since 7c1b21b0.

## Cost
1f2b04bf and 9db3a0bc ran in turn, by [the method of the first fixes](first-fixes-of-format-8.md#cost), on a slower machine. The demo's scenario and `eighth` passed every time, the latter at 3.25 Mpps.

| `eighth`, three runs each | 1f2b04bf | 9db3a0bc |
| --- | --- | --- |
| ns a packet in an instance | 806, 748, 745 | 807, 811, 820 |
| ns a packet in a switch | 350, 323, 329 | 341, 357, 348 |
| longest delay of a moved flow, ms | 28, 6, 6 | 4, 9, 4 |
| slowest operation, s | 0.41, 0.27, 0.31 | 0.34, 0.34, 0.33 |

By the medians, a packet costs 8% more in an instance and 6% more in a switch. The first is just beyond the old build's range, and the second is within it. Which fix costs that was not measured.

## What was checked
An independent test upgraded a tier of 1f2b04bf under traffic to a build with most of them, rolled it back, upgraded it again and finalized it. No connection was reset, and no packet was lost.
Three independent tests of the fixes themselves found 21 bugs, of which the fixes had caused 11. Two fixes were undone: see [own-etcd-rewind](../bugs/own-etcd-rewind.md) and [stall-sheds](../bugs/stall-sheds.md).

## Not checked
- No independent test has tried the mends of those 21, nor the fixes of unresolved-coordinator, hairpin-fragments-mix, blind-leader, slow-link-fenced, recovered-switch-leaves, unlisted-path and newcomer-changed-hands.
- Many of the new tests that had no marked form were never run without their fixes. No mutant was run, and nor was `make promises`.
- The changes to overload have been through the simulator, but no rescale under overload was tried on real processes beyond the scenarios of `make test`.

## Leads that have no file yet

- Switches that keep stalling can report a sound worker as silent, which stops a move to it ([redrawn-seeds](../decisions/redrawn-seeds.md)). Two quick attempts at a race did not isolate it.
- A packet may still wait over 250 ms if an overloaded worker's slots move to a destination that has a burst of its own ([moved-overload](../bugs/moved-overload.md)). No test shows it.
- A few packets were overtaken on a shared link of a starved host, in 1f2b04bf too ([neighbour-churn](../bugs/neighbour-churn.md)). The test's veth pair may be the cause, which was not traced.
- Rescales with no fault on crowded cores lost 18 and 11 packets in two runs, and none in one run of 7c1b21b0. The changes to shedding may be the cause, or [crowded-rescale](../bugs/crowded-rescale.md).
- Three freezes of 1.4 s at 60% load shed about 260,000 packets on a busy host, at 7c1b21b0 too.
- The case of [named-side](../bugs/named-side.md) lost 36 packets after its fix.
- `ferry who` once gave 3 where 7c1b21b0 gave 0, for a tier that had been restored. That was not tried again after [who-neighbour](../bugs/who-neighbour.md) was mended.
