+++
status = "open"
severity = "medium"
breaks = ["B6", "D52"]
when = "A switch cannot reach one instance, and one of the two hears no leader, for longer than the router's hold time."
effect = "The switch may stay ready while the instance gives up on it. If ports or room then run short, a UDP flow that only that switch carries is remapped."
remedy = "Bring the coordinators back, or stop that switch."
+++

# leaderless-path: with no leader, a switch with a broken path stays ready

## Cause
Only the leader compares the switches' reports. Without it a switch cannot tell a broken path from a dead worker, and stays ready, since otherwise one death would make every switch unready.
The worker cannot tell that switch from a dead one, and gives up on it after the hold time.

## A fix
Other workers could pass on that a switch is ready and misses somebody, and other switches could pass that on to the worker. That needs no leader. It leaves only a partition with serving workers on both sides.

## Tests
- Expected to fail: `nor_is_a_flow_remapped_behind_a_broken_path_while_no_coordinator_leads` in `crates/sim/tests/races/dead_switch.rs`
