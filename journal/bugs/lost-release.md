+++
status = "open"
severity = "low"
harm = "outage"
summary = "If a move's two instances are cut apart just as it is released, its packets wait for a coordinator and the log."
breaks = ["B14", "D32", "P13"]
when = "The path from a move's source to its destination fails between the final copy and the release, and no coordinator leads or the log is slow."
effect = "Nobody serves the move's slots until the path is back or the log has the flip. Their packets wait in the switches, as far as those have room. No flow ends."
remedy = "Mend the path, or bring back the coordinators and the log."
+++

# lost-release: a released slot waits for the log if its destination cannot hear the source

## How it showed

A reading of the documents found that they disagree. One says that no packet waits for the log, and another that after a cut "the slot's packets wait until the log has the flip".
In the simulator, with that path cut and the coordinators frozen for 5 s from the release, the slot had no server for 5,002 ms.

## Cause

The destination serves only on proof of the release. Two of the three proofs come from the source, and the third is the flip.

## Fix

None has been tried. The switches already [hear of a release](../../crates/protocol/src/switch/releases.rs) that is not logged, and could pass that word to the destination.
That is a new message, and a fourth proof for the models of a move to check.

## Test

Expected to fail: `a_release_reaches_its_destination_through_a_cut_while_no_coordinator_runs` in `crates/sim/tests/races/moves.rs`
