+++
status = "open"
severity = "low"
breaks = ["B14"]
harm = "delay"
summary = "On a busy machine, the sample of the fault matrix delays packets by over 50 ms, and so fails `make test`."
when = "`a_sample_of_the_fault_matrix_passes` runs beside other work, or on a host that steals time."
effect = "Packets take up to 140 ms. It is not known how much of that is the tier's, and how much the runner's."
remedy = "Run `make test` on idle cores."
+++

# matrix-sample: the sample of the fault matrix fails on a busy machine

## How it showed
CI failed once, on a tree that ran this test at real-time priority. Four cells of five delayed packets by 52 to 56 ms. In all five the runner itself sent 47.0 to 47.7 ms late, and no slot was paused for over 1.3 ms.

At ordinary priority, on four cores beside compilers and with about a tenth of the time stolen, three cells of three failed, with 78 to 144 ms. In the one that was read, the longest delay with no operation running was 67 ms.

## Cause
Neither is traced. The same lateness in five runs suggests that the kernel stopped the polling real-time threads for its 50 ms to let an ordinary one run. This tree does not raise the test's priority.

The second fits [core-wait](core-wait.md). A delay counts from a packet's scheduled time, so it includes the runner's own lateness.

A later run, on a host that stole 11 to 34% of the time, had delays of 54 to 74 ms. It also showed [complete-with-dead-instance](complete-with-dead-instance.md), which is mended.

`rescale-at-70` failed likewise in one run of `make test` at 49c57847, with 57 ms. The runner itself sent 30 ms late, and packets took 38 ms with no operation running. That was not traced either.

## Fix
None. A failed scenario test now keeps its report and its processes' logs, and prints their folder.

## Tests
Only a busy machine shows it: `tools/scenarios/matrix m && ferry-lab suite m/source-freeze-granted.toml`.
