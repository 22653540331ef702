+++
status = "mended"
+++

# checks-starved: repeats of silent backends' checks kept other backends from being checked

## How it showed
In an independent test one worker checked 12,000 silent backends, and a dead switch was then forgotten. A backend that reset every connection stayed up for 20 s, and took half of the new ones. In an overload it stayed up for all 45 s.
It came with the fix of [shed-checks](shed-checks.md), and was never released.

## Cause
Repeats shared one stack with the leader's orders, and went on top of it. Each round added more, and replaced the last round's orders that had not been reached.

## Fix
Repeats have a queue of their own, and get only the room that the round leaves, and at most a quarter of each step. Those that are closest to a result go first, and no more than 32,768 wait.

In the same case the verdicts then took 2.2 s.

## Cost
With thousands of silent backends for each worker, it takes longer than 33 intervals to take them all out while packets are being lost.

## Tests
- `no_number_of_repeats_keeps_a_rounds_checks_waiting` in `crates/protocol/src/worker/vips/state.rs`
