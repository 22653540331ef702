+++
status = "mended"
+++

# long-duration-refused: `ferry prune --keep 999y` is refused

## How it showed
An independent test ran that command, which the last release accepts.

## Cause
The fix of [duration-crash](duration-crash.md) refused every duration of over 200 years.

## Fix
Such a duration counts as 200 years. Only a sum that overflows is an error.

## Cost
None.

## Tests
- `a_duration_of_many_centuries_is_taken_for_the_longest` in `crates/wire/src/duration.rs`
