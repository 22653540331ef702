+++
status = "mended"
+++

# throttled-next-hop: a next hop that answered no pings could not use all of its link

It was found by reading the egress, and was never released. It needed a socket that cannot be connected: IPv6, or a new kernel without `deploy/ferry.sysctl`.

## Cause
The fix for [changed-core](changed-core.md) has a path to a silent next hop wait for its socket to empty, send one datagram, and wait for that to leave. It did so in every turn.
A next hop that forwards well and merely answers no pings is silent for ever, so its link stood idle for two retries in three, and packets that it could have carried were queued and then dropped.
Each wait also cleared the count by which a full link is recognized, so the queue grew to its limit of five seconds first.

A veth without a queue hides this, because there a datagram has left by the time the system call returns.

## Fix
The check is made once after each judgement of the queues, which is four times a second. Only a path whose trial datagram is still in the kernel at the next judgement is excused, and checks in every turn.

## Tests
`a_next_hop_that_answers_no_pings_still_gets_all_that_its_link_can_carry` and `and_its_full_link_keeps_a_short_queue` in `crates/node/src/driver/egress/tests.rs`.
