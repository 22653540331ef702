+++
status = "mended"
+++

# abandoned-size: an upgrade took up a scale that the old build had given up

## How it showed

An independent test had `ferry scale 1` give up on a build of format 6, after which four instances served on. After the upgrade the tier put every slot on one.

## Cause

The old log was replayed by today's rules, in which an operation that gives up keeps its goal. The old build forgot it.

## Fix

In that replay, an operator's scale, drain or fill that was rolled back sets the wanted size to the number that serve. It costs nothing.

## Tests

- `a_scale_that_an_old_build_gave_up_is_not_taken_up_again` in `crates/protocol/src/coordinator/log/backup/old/mod.rs`
