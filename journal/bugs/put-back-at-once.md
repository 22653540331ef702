+++
status = "mended"
+++

# put-back-at-once: copies revive a fenced owner within its successor's last lease

This was what was left of [witness-gaps](witness-gaps.md).

## Cause
Call the fenced worker A, and its successor B. The log and the switches are put back to copies from before B joined, and B is cut off from them. So neither the roll call nor a recovering switch waits for B.
They heard A, and revived it about a second after they started. The lease that the originals last gave to B lasts for two seconds, and nothing on the old disks tells of it.

In the simulator both served at once if the hosts were down for 10 or 100 ms, with or without coordinators.

## Fix
Whatever may have started from an old disk waits until any lease that its last process gave has run out. A switch that no leader has taken in revives no lease for 2.2 s after its start, and a leader that calls the roll
resumes no sooner than 2.2 s after it has first heard each switch's present process. Leases that still hold are renewed meanwhile.

The model breaks without either half, as `ReviveAtOnce` and `ResumeAtOnce`. It also broke a first version that counted from each switch's first answer: a switch renews B, restarts once more, and has forgotten that.

The wait [slows every such restart](../decisions/resumption.md#waiting-out-the-last-lease), since old copies look just like the real disks.

## Tests
- `nor_do_copies_that_start_at_once` in `crates/sim/tests/races/resumptions.rs`
- `copies_that_start_a_lease_after_the_originals_stopped_give_no_second_owner` in `crates/sim/tests/races/resumptions.rs`
- `nor_does_a_log_that_is_put_back_with_its_witnesses` in `crates/sim/tests/model.rs`
