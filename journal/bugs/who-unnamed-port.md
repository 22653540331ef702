+++
status = "mended"
+++

# who-unnamed-port: another tier's logs make `ferry who` say that nobody had a port whose own file is missing

## How it showed
An independent test put two tiers' files in one folder, without the file that had a flow's lines. `ferry who` was certain that nobody had the ports of flows that had been seen on the wire.

## Cause
The fix of [who-clone](who-clone.md) doubted a tier only if it overlapped another, or began after the one that names the port. With no file that names the port, or with the other tier coming first, that tier's whole log vouched for the port.

## Fix
Tiers are related if running workers have passed from one to the other, as in a restore. Only a tier that is related to one which names the port can make an answer certain. If no file names the port, all the tiers in the folder must be related.

## Cost
After a tier has been replaced together with all its processes, the answer is uncertain for a time whose tier never used the port. Give `ferry who` that tier's files alone.

## Tests
- `nor_do_they_say_that_nobody_had_a_port_which_no_file_names` in `crates/node/src/nat_log/tests/files.rs`
- `nor_do_they_speak_for_a_time_whose_own_files_have_been_pruned` in `crates/node/src/nat_log/tests/files.rs`
