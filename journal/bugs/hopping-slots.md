+++
status = "mended"
+++

# hopping-slots: a switch became unready while the slots kept changing workers

## How it showed
By reading, while [other seeds](overload-by-chance.md) were traced. A race then showed it.

## Cause
A switch is cut off if it has reached no worker with slots for a lease. It asked whether a worker had slots when that worker's request came. If the slots changed hands about twice in a round, each worker could be a spare whenever it asked.

## Fix
A worker that has slots now counts from when it was last reached, whatever it had then.

## Tests
- `a_switch_stays_ready_while_the_slots_keep_passing_from_one_worker_to_the_next` in `crates/sim/tests/races/readiness.rs`
