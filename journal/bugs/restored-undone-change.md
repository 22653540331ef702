+++
status = "open"
severity = "low"
breaks = ["D99"]
harm = "wrong answer"
summary = "A restore can bring back a change of backends that waited at the backup and was later undone."
when = "A backup is taken while a change that adds no route waits for a switch, as for a new peer. The change comes into force and is undone, and then that backup is restored."
effect = "New connections go to the backends that were removed, even though surviving nodes have the later ones."
remedy = "Take a backup after undoing a change. After a restore, repeat what `ferry history` lists as not restored."
+++

# restored-undone-change: a change that waited only for a new peer, and was undone, comes back in a restore

## How it showed
A reading of the code found it, as a cost of the fix for [restore-mid-move](restore-mid-move.md). It has not been run with real processes.

## Cause
A table does not say whether a change waits. The restore tells a waiting change from an undone one by the routes that the survivor still announces. A change with no new route leaves no such sign, so it always counts as waiting.

## Fix
None has been tried. The survivor's table would have to say whether the change came into force.

## Tests
- `a_change_that_waited_only_for_a_peer_and_was_undone_does_not_come_back` in `crates/protocol/tests/rules/restores/deliveries.rs`, expected to fail
