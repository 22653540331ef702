# stale-join: a switch that joins by a late table keeps packets for a worker that has left

**Open.**

## How it showed
At 6a037dc9, in seed 1000008500052672, a packet took 372 ms though no datagram was lost or late. The only fault at its switch made messages from and to the coordinators late.

## Cause
The switch became ready by a table that was 0.27 s old. Meanwhile the packet's slot had moved, and its old owner had left, so nobody forwarded the packet. It passed as soon as the table's changes came.
Why the new owner did not redirect the switch sooner was not traced. Nor is it known whether earlier builds did this.

## Fix
None was tried.

## Cost
None, as nothing has changed.

## Tests
Expected to fail: `the_seed_in_which_a_switch_joins_by_a_late_table_passes` in `crates/sim/tests/seeds.rs`. Any change may send that seed elsewhere, so it wants a scripted race.

## Known issue
If the coordinators' messages to a switch are late just as it starts, it can become ready by a table that is out of date. Its packets for a slot whose old owner has left then wait until the table's changes come: 370 ms in the simulator. None is lost.

## Review
None yet.
