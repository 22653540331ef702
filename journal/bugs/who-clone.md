+++
status = "mended"
+++

# who-clone: a second tier's logs make `ferry who` say that nobody had a live flow's port

## How it showed
An independent test put two tiers' files in one folder, and `ferry who` was certain that nobody had the ports of ten live flows. In one run the first tier's files had last been copied before the second was founded.
In the other the second had been restored from the first's backup, on a network of its own, and both ran.

## Cause
The fix of [who-two-tiers](who-two-tiers.md) took any later tier for a successor, whose first slots end all flows. And it knew a tier by a number that a restore keeps.

## Fix
A restored tier counts as another. Two tiers ran at once if both had slots at one time. A later tier that never names the port is left out, unless its logs show that it replaced one.

A restored tier is still taken for the successor if the original's files end before it begins. Those files are the same as after a true loss and restore, so keep a drill's logs out of the archive.

## Cost
After a tier has been stopped and a new one founded with new processes, the answer for a port that only the old one used is uncertain.

## Tests
- `nor_do_those_of_a_new_tier_that_was_founded_after_the_last_copy` in `crates/node/src/nat_log/tests/files.rs`
- `nor_do_those_of_a_tier_that_was_restored_beside_its_original` in `crates/node/src/nat_log/tests/files.rs`
