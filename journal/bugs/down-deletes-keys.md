+++
status = "mended"
+++

# down-deletes-keys: `ferry down` deletes a real tier's keys from a folder that is no local tier's

## How it showed
A folder had `keys/` and some other program's `layout.json`. `ferry down --dir` said that no tier was running, and removed both.

## Cause
A file of that name was enough to make the folder a tier's. `ferry up` had the same rule.

## Fix
The file must read as a tier's layout.

## Cost
None.

## Tests
- `another_programs_layout_does_not_make_a_folder_a_tiers` in `crates/ferry/tests/commands/lifetime.rs`

On the shipped program the keys are still there.

## Review
Only read. Nothing was found.
