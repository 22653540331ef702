+++
status = "mended"
+++

# stale-nat-log: a NAT log never left a file whose descriptor had gone bad

## How it showed
An independent test emulated NFS's stale file handle. The folder was writable, but 30 s later no new flow opened.

## Cause
A failed write was tried again on the same descriptor for ever.

## Fix
After the second failure in a row the log goes on in a new file, with all that was unsaved, unless the disk is full.

## Cost
A disk on which every sync fails gets a new file a minute.

## Tests
- `a_file_that_keeps_failing_is_replaced_and_no_line_is_lost` in `crates/node/src/nat_log/open_file.rs`
