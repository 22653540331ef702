+++
status = "mended"
+++

# stale-join: a switch that joins by a late table keeps packets for a worker that has left

## How it showed
At 6a037dc9, in seed 1000008500052672, a packet took 372 ms though no datagram was lost or late. The only fault at its switch made messages from and to the coordinators late.

## Cause
The switch became ready by a table that was 0.27 s old. Meanwhile the packet's slot had moved, and its old owner had left, since neither it nor the leader had heard that switch. So nobody forwarded the packet.
A switch asks for redirects only once an owner has been silent for half a lease, and a new one counts that from its joining.

## Fix
A switch becomes ready only once each owner of a slot has asked it for a lease, or half a lease has passed. Until 50 ms after that it asks each worker with a newer table for redirects.
It greets the workers that it lists, so they ask at once. The wait is for a new owner that it does not list, which asks in its round.

## Cost
A switch is ready one round trip to the workers later. It is up to a quarter of a lease later if an owner joined after it, and half a lease if one is dead or out of reach.
Packets that are sent to it before it is ready may still wait for that round.

## Tests
`a_switch_that_joins_by_a_late_table_keeps_no_packet_for_a_worker_that_has_left` in `crates/sim/tests/races/switches.rs`. The seed is in `failed-seeds.txt`, though it now takes another course.

## Review
The test fails without the wait. By reading, the wait always ends: only a request renews a link's time, and that also ends the wait for it. No timer is set for its end, so an idle switch may be ready an eighth of a lease later than the Cost says.
