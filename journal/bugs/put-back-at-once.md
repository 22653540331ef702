+++
status = "open"
severity = "low"
breaks = ["B4", "D102"]
harm = "wrong answer"
summary = "If the log and the switches are put back to old copies and started within two seconds, a slot can have two owners for a moment."
when = "The copies are from before a failover and before its successor joined. They start within a lease of the originals' stop, and the successor is cut off from them."
effect = "The fenced instance serves its old slots again while the successor's last lease still holds. The successor has only packets that were already on their way."
remedy = "Wait three seconds between stopping the originals and starting the copies, or empty the switches' state directories."
+++

# put-back-at-once: copies revive a fenced owner within its successor's last lease

This is what is left of [witness-gaps](witness-gaps.md).

## Cause
Call the fenced worker A, and its successor B. The copies do not list B, so neither the roll call nor a recovering switch waits for it. They hear A, and revive it about a second after they start.
The lease that the originals last gave to B lasts for two seconds, and nothing on the old disks tells of it.

In the simulator both serve at once if the hosts are down for 10 or 100 ms, with or without coordinators. With 600 ms or more they did not. The model finds the same, as `PutBackAtOnce`.

## A fix that was tried
The leader can hear the switches for a whole lease before it resumes, and a recovered switch can revive nobody for as long. That [closed it in the model](../decisions/resumption.md#wrong-guesses).
It also delays traffic by a lease after every restart of most switches, which breaks the promised times for that. So it was not kept.

## Tests
- Expected to fail: `nor_do_copies_that_start_at_once` in `crates/sim/tests/races/resumptions.rs`
- `copies_that_start_a_lease_after_the_originals_stopped_give_no_second_owner` in `crates/sim/tests/races/resumptions.rs`
