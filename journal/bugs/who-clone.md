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
A restored tier counts as another. Two tiers ran at once if both had slots at one time. A later tier that never names the port speaks for it only if it has taken over a running worker.
Otherwise a new tier's files are left out, and a restored one's make the answer uncertain, since they look the same after a drill as after a true loss. The first version of the fix believed those, and the independent test showed it.

## Cost
After a tier has been replaced together with all its processes, the answer for a port that only the old one used is uncertain.

## Tests
- `nor_do_those_of_a_new_tier_that_was_founded_after_the_last_copy` in `crates/node/src/nat_log/tests/files.rs`
- `nor_do_those_of_a_tier_that_was_restored_beside_its_original` in `crates/node/src/nat_log/tests/files.rs`
