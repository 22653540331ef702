# Copy while serving

**The problem.** The baseline held a move's slots from the start of the install until the release, so the pause
contained the whole copy and one or two commits. Its first run of `eighth` met a busy disk and moved nothing
([baseline](baseline.md)).

**The two designs** share one state machine, and differ in where the hold begins. A slot marks each record that
changes after it has been exported, so an install and a hand-over are the same thing: "send what is marked". Both
were in the code from `1c579c2`, chosen by a setting, and both ran in the model and the simulator. Holding through the
log was removed in `bf3a160`; the baseline is `7a7015e`.

We ran `eighth`, cut to six seconds, on the baseline and on `2bc7efc` alternately, three runs each, both at real-time
priority, on 32 idle EPYC cores. The slow log has 5 ms added to each of its leader's links, so a commit takes 20 ms.

| | hold through the log | copy while serving |
| --- | --- | --- |
| fast log: pause p50 | 14.9 to 16.6 ms | 0.67 to 0.85 ms |
| fast log: longest pause | 21.2 to 21.8 ms | 1.7 to 2.6 ms |
| fast log: unmoved flows, p99 delay | 15 to 18 ms | 3.3 to 6.7 ms |
| fast log: slowest operation | 0.28 to 0.41 s, with 8 to 26 aborts a run | 0.21 to 0.22 s, with none |
| slow log: longest pause | 20.3 to 21.3 ms | 1.2 to 2.0 ms |
| slow log: slowest operation | never: every move aborts | 1.21 to 1.23 s |

Copying wins everywhere. Its price is a bit for each record while a slot is moving, and a few records sent twice.

## What is left in the pause

The pause is three messages (the hand-over, its confirmation and the release), and the time that each waits for its thread. An
install is sent in *parts*, and pacing those was the only lever that we found. There was one run for each row, on a machine whose
idle threads were themselves stalled for 3 to 7 ms now and then, so only the large differences mean anything:

| records a part | gap between parts | flows a move | pause p50 / p99 | unmoved p99 | slowest operation |
| --- | --- | --- | --- | --- | --- |
| 512 | none | 12,000 | 0.84 / 1.81 ms | 3.5 ms | 0.20 s |
| 256 | 250 µs | 12,000 | 0.65 / 1.55 ms | 1.5 ms | 0.34 s |
| 128 | 120 µs | 6,000 | 0.43 / 0.87 ms | 1.4 ms | 0.40 s |
| 256 | 150 µs | 8,000 | 0.45 / 1.13 ms | 1.4 ms | 0.26 s |

We kept about the last row. Smaller moves pause less and need more commits, and that row is the only one to leave unmoved
flows alone and still settle in 0.3 s. Three more things keep work out of the hold: a source sends no part while it
holds, it sends the changed records before the hold if there are more than 96, and it frees the slots' memory only after the release
has gone.

## The slowest pauses, turn by turn

Later we recorded every turn of every worker in `eighth`, and read those around the longest pauses. Besides a stall of the
machine, there were three causes:

- Routine work, such as expiring flows, fell inside the hold: 275 to 660 µs.
- The confirmation came in a turn just after another message, so the source read datagrams before it released: up to 550 µs.
- The destination was installing a part of another move: 100 to 340 µs. This is still so.

Routine work now waits until a hand-over is done, and a worker reads messages before datagrams for up to three turns in a row,
where it was one. In three runs each, the p99 went from 0.89, 0.92 and 1.45 ms to 0.70, 0.86 and 1.03, and the median from 0.44 to
0.37. A run has about 170 moves, so its p99 is nearly its worst, and only the medians are clearly apart.

## Copying more slowly on a full machine

With Harborline's tier on one machine at 9 or 12 Mpps, a rescale takes the last idle cores, and packets are late. So we had a worker
that ran late copy eight times more slowly (`a50c711`, removed in `0311565`). One run each:

| | unmoved flows' p99, and worst | slowest operation |
| --- | --- | --- |
| 9 Mpps, one pace | 48, 122 ms | 1.09 s |
| 9 Mpps, slowing | 40, 111 ms | 1.23 s |
| 12 Mpps, one pace | 131, 221 ms | 2.58 s |
| 12 Mpps, slowing | 68, 197 ms | 2.10 s |

It helps the p99, but made no failing run pass. With 64 instances at 12 Mpps, 25 of the 32 cores are busy before anything moves. Once all
are, the profile shows every core idle for about 50 ms in each second, which we take for the kernel's limit on real-time threads.

## A pass that never ended

A pass left a slot only when all of its changes fitted one part. With 1,000 flows and 150,000 packets a second in one slot, and workers
10 ms apart, more changed in each round trip than three parts carry, and a drain was unfinished after 55 s. The limit of three passes bounded nothing.
A pass now takes only as many records as the slot had to export when the pass came to it. The changes are queued oldest first, so
those are mostly the ones that it found. `a_slot_that_changes_faster_than_it_is_copied_still_moves` failed before, and passes.

Once parts had grown to 512 records that race passed without the rule, so we added a case with twice the distance, flows and packets. It failed *with* the rule:
three passes after the grant outlasted the leader's 200 ms, and every try was aborted as `asked`. Catching up now stops after 100 ms, in mid-pass if need be.
