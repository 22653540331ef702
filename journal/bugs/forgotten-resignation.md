+++
status = "open"
severity = "low"
breaks = ["D52"]
harm = "ended flows"
summary = "If the last voting switch is killed as it leaves, with its disk hung, a flow can time out while a new switch holds its packet."
when = "The only voting switch has SIGTERM, and its disk hangs from then until it is killed. It restarts while it and an instance are cut off from the coordinators, and a new switch joins beyond the partition. That lasts for over the router's hold time after the restart."
effect = "That instance ends a flow as idle though a packet of it waits in the new switch. The packet is refused when the partition heals."
remedy = "Let a new switch join before you stop the last one."
+++

# forgotten-resignation: a recovered switch vouches that no other has joined, though it had resigned

Most of it is mended. [One case](#known-issue) is left.

## How it showed
In seed 3000000661 of the simulator, at 96a4c708. The only voter had SIGTERM, and was cut off together with an instance. It stayed for its vote, was killed, and recovered from its disk.
A reply waited in a switch that had joined beyond the partition, and was refused when that healed.

## Cause
A worker ends idle flows once its switches [vouch that none has joined without their knowing](unknown-switch.md). A new switch waits for nobody once the last voter has resigned, so a switch that is resigning no longer vouches.
The process that recovered did not know of the resignation, and vouched again.

## Fix
A switch that is asked to exit notes that in its table's file. A process that recovers from such a file does not vouch.

## Cost
While no coordinator leads, workers beside such a switch keep idle flows, as they did while it was resigning.

## Known issue
The resignation does not wait for the note to be written, so a disk that hangs from the signal until the kill still lacks it. The process that recovers then vouches as before.
No fix has been tried. To resign only after the write would keep a switch with a broken disk from ever giving up its vote.

## Tests
- `a_flow_is_kept_for_a_new_switch_though_the_last_voter_has_recovered_since_it_resigned` in `crates/sim/tests/races/watermark.rs`
- Expected to fail: `so_it_is_if_that_voters_disk_hung_from_the_signal_until_the_kill` in `crates/sim/tests/races/watermark.rs`

The simulator's checker takes this refusal for that of a reply of doubtful age, and excuses it. So seeds can miss this bug, and the marked race counts the refusal itself.
