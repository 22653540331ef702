+++
status = "mended"
+++

# A round of requests for leases is stretched when switches join

Found by seed 10245500500000000018, when seeds with a folded tenant were added. The tenant has no part in it.

## How it showed

The lease was 0.5 s. Two switches joined at 0.11 s and two more at 0.42 s. A spare worker asked switch 0 at 0.106, 0.313, 0.488 and 0.614 s, where a round takes 0.125 s. The leader told that switch to withdraw from 0.603 to 0.643 s.

## Cause

This is from the transcript and the code. A step of a round lasts its share among the switches that are known when it begins, so a round in which switches join takes longer.
But a worker says that a switch has answered only if the last answer is at most a round and a quarter old. The switch counts no other request as a sign that its path works, and after a lease without one it reports the path.

## Fix

When the number of switches has grown by over an eighth, the worker's next step asks them all. A tier that starts with 200 switches does so about 30 times. Letting an answer count for two rounds was the other choice, but a broken path would then always show later.

Five fresh seeds had this symptom, and were not traced: 8000003082008378 and 324000001982011294 at c4185edd, and 160000500094605714, 20000500094206731 and 62000500094207562 at 2c715550.

## Tests

- `switches_that_join_do_not_put_off_the_next_request_to_another` in `crates/protocol/src/lease/round.rs`
- `a_tenant_that_is_folded_onto_a_few_slots_keeps_every_promise` in `crates/sim/tests/seeds.rs`
