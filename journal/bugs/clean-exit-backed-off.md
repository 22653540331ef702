+++
status = "open"
severity = "low"
breaks = ["D65"]
harm = "wrong answer"
summary = "An instance that left cleanly can be said to have failed, and is then left empty while the tier is short."
when = "It has shown when every instance got SIGTERM at once, for a reason that is not known. It also shows if a spare gets SIGTERM while it reaches no leader and no switch."
effect = "The status says that the instance has failed, and the tier avoids it for 30 s or more after its restart."
remedy = "`ferry fill` it."
+++

# clean-exit-backed-off: an instance that left on SIGTERM is said to have failed

## How it showed
An independent test at 1f2b04bf sent SIGTERM to every instance, each of two workers, started a further one, and restarted each as it exited. In five runs of five an instance was said to have failed, and the tier was not back at its size 15 s later.

That scene did not repeat on an idle tier, in four runs of real processes and six in the simulator. Nor did it in six rounds at up to 4,000 packets a second, with two workers in each instance. Another did, in its one run on real processes: a spare got SIGTERM while the coordinators were frozen.
It exited with 0, and once it was restarted `ferry status` said that it had failed, and would be avoided for 30 s.

## Cause
A worker that has never had a slot exits by itself when no leader answers it (`poll_leaving` in `crates/protocol/src/worker/leaving.rs`). The log then has no record that it was leaving, so `note_failure` counts its fence, or its next join, as a failure.
Whether the first scene had this cause is not known.

## Fix
A spare that no leader answers tells the switches that it is about to exit. They repeat that to the coordinators for as long as it is listed, and the leader logs that it is leaving ahead of its fence.

That message is new in format 8, and a restarted switch forgets it. So a new leader also ends the back-off of a spare that was gone when it took office, if it never had a slot and had not failed before.

A spare that reaches nobody still looks just like one that has crashed. The first scene is still unexplained.

An independent reading does not accept that as a limit. The two look alike only until the instance starts again: it could leave a note on its host as it exits, and say so when it next joins. Nor need the status say that it has *failed*, when all that is known is that it was not heard to leave.
Neither was built, and no argument covers the first scene.

## Cost
A spare that really crashes while there is no leader, or in a leader's first two seconds, is excused too. Its next crash counts.

## Tests
- `a_spare_that_leaves_while_no_leader_answers_has_not_failed` in `crates/sim/tests/races/departures.rs`
- `a_spare_that_crashes_after_a_new_leader_has_heard_it_has_failed` in `crates/sim/tests/races/departures.rs`
- `a_spare_that_leaves_while_it_is_cut_off_from_the_leader_has_not_failed` in `crates/sim/tests/races/departures.rs`
- `the_log_counts_no_failure_for_a_spare_that_leaves_while_no_leader_answers` in `crates/sim/tests/races/departures.rs`
- Expected to fail: `nor_has_a_spare_that_leaves_while_it_reaches_nobody` in `crates/sim/tests/races/departures.rs`
