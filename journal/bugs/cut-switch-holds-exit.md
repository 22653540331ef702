+++
status = "open"
severity = "low"
breaks = ["D52", "D65"]
harm = "outage"
summary = "An instance that has had SIGTERM does not exit while one switch is cut off from the leader."
when = "A switch reaches the instances and not the leader, and an instance that has slots gets SIGTERM."
effect = "The instance is emptied at once, but exits only when the cut ends. No packet is lost meanwhile."
remedy = "Mend the switch's path to the leader, or stop that switch."
+++

# cut-switch-holds-exit: a switch that the leader does not hear keeps an empty instance running

## How it showed
An independent test cut one switch off from the leader for 70 s, and sent SIGTERM to an instance. It was empty within 50 ms, and exited when the cut ended.

## Cause
A worker may leave once no switch can send to it. Only a switch's report of its table shows that (`switches_have_moved_on` in `coordinator/leader/departures.rs`), though redirects have as a rule moved the switch on already.

## A fix
A switch's renewal could say that it routes no slot to that worker and stores nothing for it, and the worker could pass that on. It must also rule out a late table or redirect that names the worker again. That has not been built.

## Tests
- Expected to fail: `an_empty_instance_exits_though_a_switch_is_cut_off_from_the_leader` in `crates/sim/tests/races/departures.rs`
