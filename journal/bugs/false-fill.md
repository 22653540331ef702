+++
status = "mended"
+++

# false-fill: `ferry fill N` says `complete` when N has no slot

## How it showed

If N was not heard, another spare was filled in its place. If N died and there was no other, nothing moved. Both were `complete`, on which `ferry roll` goes on to drain the next.

## Cause

A plan only preferred N, and never checked that it could serve.

## Fix

Each plan of a fill checks that. So the command is refused, or rolls back with the reason.

## Cost

None.

## Tests

- `a_fill_is_not_complete_if_another_spare_was_filled` in `crates/sim/tests/races/readiness.rs`
- `a_fill_is_not_complete_if_its_instance_has_died` in `crates/sim/tests/races/readiness.rs`

Those are the first reproductions, and pass.

## Review

Only read, and its tests run. Nothing was found.
