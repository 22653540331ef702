+++
status = "mended"
+++

# keys-flag-ignored: without `--api`, a command ignored `--keys` and acted on the local tier

## How it showed
`ferry keys rotate --unchecked --keys other`, in a folder where `ferry up` had run, exited with 0. It had begun to rotate the local tier's keys, and left `other` as it was.

## Cause
`Target::keys` took the flag only together with `--api`, and otherwise fell back on the local tier's folder in silence. That held for every command, and for `FERRY_KEYS` too.

## Fix
Without `--api`, `--keys` must name the local tier's own folder. Any other is refused with exit code 2, before anything is read or sent.
To use the given keys with the local tier's API was the other choice. A rotation would then have changed one tier's keys while it waited for another tier's nodes.

## Tests
- `the_keys_of_another_tier_are_not_taken_for_those_of_the_local_one` in `crates/ferry/tests/commands/operating.rs`
