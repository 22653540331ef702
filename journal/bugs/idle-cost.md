+++
status = "mended"
+++

# idle-cost: a worker that was 2% busy said 741%, and a drain was refused

## How it showed

A test's `ferry drain` was refused, since an instance "would be offered 1274% of what it can carry". Its traffic was a few thousand packets a second, and had just begun.
In 30 more runs on busy cores, one worker reported 741%, and 18 ms later 2%. The autoscaler reads the same figure.

## Cause

A slot's load is its rate of packets times the cost of one, and each had a window of its own. In a window with no packets, all of a worker's upkeep counted as the cost of one packet: 2.2 ms.
A slot that had just come could then multiply that by the rate of a later window.

## Fix

A cost is measured only over 64 packets or more. Until there are so many, the last one stands.

To measure the rates and the cost over the same time was tried first. It mends this too, but reports a new slot's load later, which changes plans. With it the simulator's seed 1000001900000189 delayed a packet by
252.8 ms, against 250: an overloaded source's long queue, and then a hold of 32 ms whose marker [went unanswered](unanswered-release.md). That delay has nothing to do with costs, and is open as [overloaded-hold](overloaded-hold.md).

## Cost

A worker that has yet to see 64 packets says that it is idle.

## Tests

- `traffic_that_begins_in_a_new_slot_is_not_charged_what_an_idle_spell_cost` in `crates/protocol/tests/rules/loads.rs`

Without the fix, a worker that is 1% busy there says 100%.

## Review

An independent review read it, and found no way to admit an overloading drain: a rate that matters brings 64 packets within its own window. A worker with no cost yet sets no [limit on a turn in a hold](long-turn.md),
which the shipped program does not reach anyway. It replayed the seed above, and saw the same delay.
