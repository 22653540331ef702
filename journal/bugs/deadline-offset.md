+++
status = "mended"
+++

# deadline-offset: a drain's deadline loses its offset from UTC

## How it showed
In an independent test at 2c715550. A `drain_until` of `18:00:11.656430+01:00`, as Python writes it, was stored as 18:00:11 UTC with no word, so the drain was an hour too long.

## Cause
The parser knew only UTC. It refused most offsets, but took one after a fraction of a second for the end of the text.

## Fix
A parser that knows offsets reads it. A time with no offset is still in UTC, and what is stored has not changed.

## Tests
- `an_offset_counts_with_or_without_a_fraction` in `crates/wire/src/date.rs`
