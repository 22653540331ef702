+++
status = "mended"
+++

# forgotten-resignation: a recovered switch vouches that no other has joined, though it had resigned

## How it showed
In seed 3000000661 of the simulator, at 96a4c708. The only voter had SIGTERM, and was cut off together with an instance. It stayed for its vote, was killed, and recovered from its disk.
A reply waited in a switch that had joined beyond the partition, and was refused when that healed.

## Cause
A worker ends idle flows once its switches [vouch that none has joined without their knowing](unknown-switch.md). A new switch waits for nobody once the last voter has resigned, so a switch that is resigning no longer vouches.
The process that recovered did not know of the resignation, and vouched again.

## Fix
A switch that is asked to exit notes that in its table's file. A process that recovers from such a file does not vouch.

## Cost
While no coordinator leads, workers beside such a switch keep idle flows, as they did while it was resigning. The resignation does not wait for that write, so a disk that hangs from the signal until the kill still lacks the note.

## Tests
- `a_flow_is_kept_for_a_new_switch_though_the_last_voter_has_recovered_since_it_resigned` in `crates/sim/tests/races/watermark.rs`
