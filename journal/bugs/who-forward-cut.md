+++
status = "mended"
+++

# who-forward-cut: `ferry who` says that nobody had a forward which carried connections

## How it showed
An independent test cut one instance off from the coordinators and added eight forwards, which the other instance served. Asked about that time, `ferry who` was certain that nobody had had two of the ports, and in another run five.

## Cause
Only the owner of a port's slot logged a forward, when it heard of it. But any slot serves a forward's connections.

## Fix
Every worker logs each change of a forward as it applies it, and the reader takes the earliest line. The answer that nobody had a port is certain only if the logs cover every slot at that time.

## Cost
A line from each worker for each change, and for each forward when the worker starts. While any worker's file is missing, or during a failover, the answer for a free port is uncertain.

## Tests
- `nor_is_one_that_another_worker_served_before_its_slots_owner_knew` in `crates/node/src/nat_log/tests.rs`
