+++
status = "mended"
+++

# stale-pin: a thread could undo the placement of a scheduler that had just woken

## How it showed
By reading, in an independent check of the fix of [frozen-scheduler](frozen-scheduler.md). It was not seen on real processes.

## Cause
A thread remembered its pin when the scheduler stood still, and went back to that pin once the scheduler ran again. A scheduler that wakes may move the thread before the thread sees that it runs. The thread then undid that move.
If the scheduler stood still again at once, the thread kept the new pin, since it thought that it had its own cores already.

## Fix
A thread looks at its present cores. A pin that it finds there replaces the one that it remembers, and while the scheduler stands still it looks again every 250 ms.

## Cost
Two system calls in that time, while the scheduler stands still.

## Tests
- `a_thread_has_its_own_cores_for_as_long_as_its_scheduler_stands_still` in `crates/node/src/scheduler/tests.rs`
