+++
status = "mended"
+++

# late-join: a late request to join listed a switch again that had left

## How it showed
Seed 3000000397. A switch joined, was stopped, left and exited within a quarter of a second. A tenth of a second later the log listed it again. Five seconds on, an heir still refused new UDP, as it does [beside any dead switch](kept-udp.md).

## Cause
A switch repeats its request to join, and one copy had been delayed. The leader knew a repeat only by finding its sender in the table.

## Fix
Each coordinator remembers the nonce of the last life of each switch that has left, and the leader ignores a request that bears it.

## Cost
Eight bytes and an entry for each id. It is not in snapshots, so the format is unchanged. By reasoning, a coordinator that has skipped the record by reading a snapshot, and then leads while such a request is still on its way, would accept it. `ferry forget` then removes the switch.

## Tests
`a_late_request_to_join_does_not_list_a_switch_again_that_has_left` in `crates/protocol/tests/rules/coordinator.rs`.

## Review
An independent review, by reading, found no way for the rule to keep a live switch out. A process draws a random nonce as it starts, and takes another when it learns that it is no longer listed. The test admits the next life.
Only the last life is remembered, so a request that outlasts a whole further life of the same switch, which also leaves, would still list it. Neither that nor the case of the snapshot has been shown.
