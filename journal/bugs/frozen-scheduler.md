+++
status = "mended"
+++

# frozen-scheduler: threads stayed pinned while their scheduler was frozen or exiting

## How it showed
An independent test stopped `ferry scheduler` while two busy workers were on one core. They stayed there, and 16 to 51% of the packets were shed until it ran again. After a SIGTERM on a full host, threads stayed pinned for up to 2.7 s.

## Cause
A thread took its own cores back only when the scheduler's socket closed. A frozen process closes nothing, and one that exits must first find a core for each of its idle threads.

## Fix
The pin is a lease. The scheduler writes the time into each thread's page every 25 ms. A thread that finds it over 200 ms old takes its own cores back, and returns to its pin once the time is fresh again.

## Cost
One more load in each turn, from the cache line that has the tick. The page's layout is as before, so the builds of an upgrade still share one scheduler. Threads of an older scheduler have no lease.

## Tests
- `a_thread_has_its_own_cores_for_as_long_as_its_scheduler_stands_still` in `crates/node/src/scheduler/tests.rs`
