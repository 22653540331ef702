+++
status = "open"
severity = "low"
harm = "wrong answer"
summary = "If every switch and a slot's owner restart just after `ferry forget`, nobody allows for a router that still uses the forgotten switch."
breaks = ["B6", "D52"]
when = "A dead switch is forgotten. Within the router's hold time every other switch restarts, or the log is replaced, and a worker that started after that inherits slots. The router still sends to the dead switch."
effect = "A UDP flow that loses all its packets there for a timeout gets another port or backend with no error."
remedy = "Forget a switch only once the router has left it."
+++

# forgotten-by-all: only running nodes remember that a switch was forgotten

This is what is left of [forget-ends-quarantine](forget-ends-quarantine.md). The simulator's checker found it in seeds 2936, 1900000482 and 1000000000000000, and now leaves such packets out. It has not been seen on real processes.

An independent check found those two excuses wider than this bug. `follows_lost_log` turns off the check of unseen packets for the rest of a run whose log was replaced, and `is_remembered` does not ask whether the worker restarted. They should go with the fix.

The table does not keep a forgotten switch, so a new worker hears of it from the switches that saw it go. The fix is for the table to keep it until the leader logs that the hold time has passed.

## Tests
- Expected to fail: `a_forgotten_switch_is_allowed_for_though_every_other_node_has_restarted_since` in `crates/sim/tests/races/lost_packets.rs`
