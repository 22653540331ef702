+++
status = "open"
severity = "low"
breaks = ["B14"]
harm = "delay"
summary = "A `timing.hold_deadline` of 50 ms or more lets a move take that long, towards a next hop that answers no ping."
when = "`timing.hold_deadline` is raised to about 50 ms or more, and a next hop answers no ping or two instances are over 30 ms apart, there and back."
effect = "A move can take as long as the deadline."
remedy = "Keep the default."
+++

# deadline-40: `hold_deadline = "40ms"` breaks the 50 ms

## What is left
An operator raises the deadline to say that the paths from two instances to a next hop which answers no ping can differ by that much.
Such a next hop gives no feedback, so the run in which they do differ looks just like the one in which they do not. So order needs the whole wait in both.

Nor can a destination that is over 30 ms away confirm any sooner.

## How it showed
The documents said that only more than 40 ms gives up the promise, and the seeds drew only 20 and 30. With 40, three of some hundreds of seeds with dear packets took 51.9 to 53.3 ms.

## Cause
A hold may take 5 ms more than its deadline, which left 5 ms for a late timer and for all that was held.

## Fix
A hold waits for next hops for 30 ms at most. The destination [keeps back](unanswered-release.md) for the rest of the deadline, and only the packets for a next hop that has not answered. It works off what was held meanwhile.

A hold that a near destination has not confirmed after 35 ms [is aborted](long-turn.md#fix), whatever the deadline, unless three tries in a row have been.

A longer deadline still asks for two things that take longer: that a silent next hop's packets wait so long, and that a far destination be waited for. To refuse the setting would keep the promise,
and reorder packets on paths that differ by over 30 ms. Order comes before time, so the choice stays with the operator.

## Cost
With a longer deadline the leader waits up to 10 ms more before it asks about a move.

## Tests
- `a_deadline_of_40_ms_keeps_a_pause_within_the_bound` in `crates/sim/tests/races/delays.rs`. The seeds draw only 20 and 30 ms, and those with 40 were not run again.
- `a_raised_deadline_has_no_packet_wait_for_a_destination_that_has_stalled` in `crates/sim/tests/races/delays.rs`.
- `so_it_does_towards_a_silent_next_hop` in `crates/sim/tests/races/next_hops.rs` shows that a longer deadline still keeps order.
- `a_hold_deadline_that_gives_up_the_bound_on_a_pause_is_taken_and_called_out` in `crates/wire/tests/config.rs`.
- Expected to fail: `so_does_a_longer_one_towards_a_silent_next_hop` in `crates/sim/tests/races/delays.rs`.

## Review
An independent review reopened this, since a warning is no fix, and wrote the race. A second one read the fix, and the races that changed with it. Those that now expect a hold of 30 ms still check order on a path of 45, and the one of 250 ms still has the leader wait that long.
The one that raises the deadline in a hold now raises it only to 30 ms. A raise beyond that is not heeded once the source has named its next hops (reasoned).
