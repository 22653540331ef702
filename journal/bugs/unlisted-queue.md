+++
status = "mended"
+++

# unlisted-queue: the judge reports as lost a queue that died with its owner

## How it showed
An instance was killed behind a queue of seconds, late in a run, and 304,726 packets were reported lost. The same kill 13 s sooner passed.

## Cause
The judge reads the length of the queue from the slow packets, and a shard keeps only two million of those. After that it took the queue to be 50 ms long.

## Fix
It also reads the slowest packet of each 20 ms, which is always kept. The rule in `docs/scenarios.md` is as it was.

## Cost
None.

## Tests
`a_death_excuses_the_queue_that_stood_though_its_slow_packets_were_too_many_to_list` in `crates/lab/src/judge/tests.rs`. The run passes, though its queue is now [short](shared-core.md).

## Review
Only read. The excuse is no wider than the documented rule, except that it dates an interval's slowest packet from the interval's start, which is up to 20 ms early.
