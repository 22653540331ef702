# many-hops: with 1,000 next hops, a move delays packets by 70 to 211 ms, and sheds on an idle tier

**Mended.**

## How it showed
Each of 1,000 tenant hosts had its route, and the tier carried 10,000 packets a second. In each of eight runs of rescales the slowest packet took 70 to 102 ms, and three runs shed packets.

## Cause
- The offer marked all 4,000 paths in one turn, and their timeouts were over before an answer was read: 30,468 markers for one move.
- The destination opened 3,000 sockets on its packet thread, and each doubling of the kernel's table of descriptors put it to sleep for 18 to 39 ms.
- Every turn of a move looked up each of its markers, those that had been answered too.

## Fix
A turn sends 32 new markers and repeats 8. The table is grown as the process starts. A move forgets its markers as they are answered, and asks whether any is still on the host only when its wait is over.
With the first two alone, five runs gave 77, 17, 25, 12 and 76 ms.

Since a destination [keeps back](bug-unanswered-release.md) for late answers, a move also thins out its markers before its hold. An answer that is late all the same now delays that next hop's packets: that page has the runs.

## Cost
The table takes 512 KB of the kernel's memory for each process. A turn that has markers due still looks at every path. Nothing was measured beyond 1,000 next hops, though 16,384 are allowed.

## Tests
- `the_markers_of_many_paths_go_a_few_in_each_turn` in `crates/protocol/tests/rules/next_hops.rs`.
- `the_table_of_descriptors_is_grown_before_any_packet_could_wait_for_that` in `crates/node/src/sys/descriptors.rs`.
- In `make links`: `a_move_with_many_next_hops_keeps_its_bound` in `crates/ferry/tests/links.rs`. Only this shows the third cause, which is one of time alone.

Run again five times, that one gave 22, 11, 11, 8 and 13 ms, with about 5,500 markers. The rescales of the shipped program, checked from outside, lost nothing, and their slowest packets took 34, 33 and 37 ms,
and 46 with next hops that answer no echo. That was on four cores and unpinned, beside builds. The old program there took 106 ms and shed 36 packets.

## Review
An independent review read the fix, and ran the test in `make links` again. `make test` shows the first two causes, and not the third.

The test in `make links` passed at 069545a with 40 ms, and failed at fea032f with 56. At 6ce746f it failed three times in nine, with 59, 84 and 86 ms, and the other six took 9 to 26. Builds shared the cores in all
those failures, so they may be [waits for a core](bug-core-wait.md). That was not traced, and it has yet to be repeated on idle cores.

With the keeping back it failed twice in eight runs beside builds, with 50 and 84 ms. Then it passed 31 times with probes for kept packets and for waits for a core, so the failures are still not traced.
None of those 31 kept a packet back.

At 6604b81c it **failed on 16 cores that nothing else used**, with 55 ms, where the longest hold was 6.3 ms and no move aborted. So builds do not explain it, and it is [not yet traced](admitted.md#time).

After the fix of [late-answer](bug-late-answer.md) it was run at idle priority on a crowded machine, and failed twice in five, with 78 and 119 ms. Twelve more runs had probes, on a machine that was more crowded still.
Those that were read took 412 to 709 ms, and their workers often waited 15 to 68 ms for a core. So they say nothing of the failure on idle cores.

At 950b9b53 it **failed again on 16 cores that nothing else used**, with 64.5 ms, where the longest hold was 3.8 ms and no move aborted. It sent 7,301 markers.
Six more runs, on eight cores each, sampled every thread's wait for a core each 20 ms. They took 7, 10, 21, 38, 47 and 61 ms. In the last no worker waited over 2 ms between two samples, and no thread over 8, so **such waits do not explain it**.
The two slowest sent over 7,000 markers, and the two quickest under 5,200. So late answers, and [the packets kept back for them](bug-late-answer.md), are the likelier cause. That has not been shown.

At 3545aa52 it **failed a third time on such cores**, with 65.9 ms, where the longest hold was 2.2 ms and no move aborted. It sent 7,878 markers.
