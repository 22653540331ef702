# The first fixes of format 10

These runs were on one virtual machine with 32 cores of an AMD EPYC (family 25). The release is 2c715550. The new builds were optimized by its profile, which is stale for them.

## The main job

Every run of `harborline`, in order. Stolen time is the machine's total during the run, and was noted only for the last four.

| build | seed | verdict | longest delay of a moved flow | shed | ns a packet, instances and switches | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| An earlier one, with the fixes of the edge, idle time, successors, restores and bills | 1001 | pass | 42 ms | 0 | 401, 220 | |
| The release | 1001 | pass | 55 ms | 0 | 417, 223 | |
| 196e930f | 1002 | fail | 1,012 ms | 39,414 | 547, 290 | |
| The release | 1002 | pass | 62 ms | 0 | 451, 234 | |
| 196e930f | 1003 | pass | 48 ms | 0 | 466, 246 | |
| The release | 1003 | pass | 58 ms | 0 | 475, 247 | |
| 196e930f | 1002 | invalid: the runner fell behind | 4,721 ms | 268,331 | 589, 333 | |
| 196e930f | 1004 | fail | 1,189 ms | 174,793 | 549, 294 | |
| 196e930f | 1005 | fail | 124 ms | 0 | 520, 279 | |
| The release | 1004 | pass | 58 ms | 0 | 459, 243 | 5 s |
| 196e930f without the scheduler's lease | 1004 | fail | 632 ms | 2,596 | 510, 276 | 49 s |
| 196e930f | 1004 | pass | 58 ms | 0 | 486, 255 | 13 s |
| 196e930f without the scheduler's lease | 1002 | pass | 55 ms | 0 | 455, 246 | 1 s |

So 196e930f passed two runs of six, and the release four of four. No packet was doubled, reordered or remapped.

The first guess was the scheduler's new lease on its pins, but a build without it failed too. That failure had much stolen time, which may explain the others. It has not been shown, so [it is an open bug](../bugs/evening-less-steady.md).

## Other checks

- Stock clients did not notice an upgrade from the release's real program. On an earlier build an independent test also rolled back and upgraded again, by rings and by UDP, with exact bills.
- An independent test tried the fixes of idle time, successors, restores, bills and part of the edge on real processes. It found [guard-after-loss](../bugs/guard-after-loss.md), [losses-use-up-ports](../bugs/losses-use-up-ports.md), [rollback-remap](../bugs/rollback-remap.md), and a write that the leader repeated for ever.
- The fixes of large configurations, costly packets, health checks and the scheduler were only read by somebody else.
- The changed tests were read independently. Two excuses of the simulator are [wider than their bug](../bugs/forgotten-by-all.md). The runner and the audit stop every switch early, so neither checks that an orderly stop loses nothing.
- Not run: `make mutants`, `make promises`, `make links`, `make real-apps`, and fresh seeds in any number. Many of the new tests have not been seen to fail without their fixes.
