+++
status = "open"
severity = "medium"
breaks = ["B6"]
when = "For longer than the router's hold time, a partition has the leader on one side and most switches on the other. The router feeds both sides, and ports or room run short."
effect = "A UDP flow whose packets enter on the leader's side, and whose owner is on the other, can get another port."
remedy = "Withdraw the routes to one side, or stop its switches."
+++

# partition-remap: a worker gives up on a switch that stays ready across a partition

## Cause
Let the leader, one switch and worker B be on one side, and most switches and worker A on the other. A's side sees just what it would if all on the other side had died, so A [gives up on that switch](../../docs/design/dead-switch.md).
The leader's side sees just what it would if A and most switches had died, so it keeps its last switch ready. The router therefore never leaves a switch that A has given up on.

## Why it is a bug
It was first listed under the limit [router-hold](router-hold.md). The two runs do show that something must give way. They do not show that it must be the mapping, and Ferry ranks a right answer above traffic and above new connections.

## Fix
Neither of these has been tried.

- A worker gives up on a switch only while it hears a leader. Then the loss of a switch together with most coordinators stops new UDP once the ports run short, until one leads again.
- A switch that misses a worker stays ready only while the leader hears most voters. Then the death of most switches together with an instance withdraws the rest, until an operator forgets the dead.

## Tests
Expected to fail: `nor_in_a_partition_with_the_leader_on_one_side_and_most_switches_on_the_other` in `crates/sim/tests/races/dead_switch.rs`.
