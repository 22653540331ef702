+++
status = "open"
severity = "low"
breaks = ["B14", "D32", "D34"]
harm = "delay"
summary = "A switch that hears no leader cannot get large packets to a new instance over a narrow path."
when = "Slots move to an instance that has started since a switch last heard a leader, over a path that is narrower than `mtu`."
effect = "That switch's large packets for those slots, and those behind them, wait until it hears a leader."
remedy = "Set `mtu` to what the network carries."
+++

# unlisted-path: a switch probes no path to a worker that its table lacks

## How it showed
An audit at 1f2b04bf (seed 393011) had pauses of 1.65 s with one coordinator cut off, and did not repeat in three runs. A reading of the code found this likely cause, and the race below shows it.

## Cause
A redirect can name a worker that the switch's table does not list. The switch searches for the path MTU only to those in its table, so bundles for that worker go at the configured size, and are lost.

## Fix
None is in this tree. A search for each link, whether or not the table lists its worker, has not been tried.
To send such a worker only the base MTU passed the race, but failed `a_worker_that_the_table_does_not_list_yet_keeps_its_link`, which was not traced. To keep to the narrowest known path mends only a network that is narrow throughout.

## Tests
- Expected to fail: `a_switch_that_hears_no_leader_reaches_a_new_worker_through_a_narrow_path` in `crates/sim/tests/races/paths.rs`
