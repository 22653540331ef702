+++
status = "mended"
+++

# heavy-slot-first: a plan overloads a worker on the way to an even end

A drain of a tier that was 56% busy took one worker to 105% until the plan had ended. This was found by reading, and shown in the simulator.

## Cause
The plan gave that worker a heavy slot, and took light ones from it in return. The moves that relieve their sources most begin first, so the heavy slot came before the light ones had left.

## Fix
A move waits if it would make its destination over 90% busy, and busier than its source, while the destination has slots to give away. It goes all the same if no other move is open,
since two workers may wait for each other, or if an instance is about to exit. The loads are those of when the plan was made.

## Tests
`a_worker_gives_its_light_slots_away_before_it_takes_a_heavy_one` in `crates/sim/tests/races/autoscaling.rs`.
