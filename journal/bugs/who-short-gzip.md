+++
status = "mended"
+++

# who-short-gzip: one compressed file that is cut short keeps `ferry who` from answering

## How it showed
An independent test copied half of a spare's compressed log. Every question then exited with 2.

## Cause
The decoder's error was passed on as bad input.

## Fix
A file ends where it can be read no further, and the rest is a gap, as with a plain file. If no file has a readable line, the answer is uncertain.

## Cost
None.

## Tests
- `a_compressed_file_that_is_cut_short_is_read_as_far_as_it_goes` in `crates/node/src/nat_log/tests/files.rs`
