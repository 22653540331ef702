+++
status = "mended"
+++

# lost-host: a roll could not get past a host that never came back

## How it showed
In an independent test every `--resume` waited for the lost instance and stopped. A fresh roll left the tier one instance smaller, with a spare unused.

## Cause
A resumed roll always waited for its last instance, and only that one's fill raised the wanted size again.

## Fix
If the instance is out of the tier when the roll is resumed, and still is after `--join-within`, the roll asks for the old size and goes on. At its end it names the instance and exits with 3. A new option to skip it was rejected, since the error already advises `--resume`.

## Cost
With a build that cannot start, each `--resume` takes one more instance out, for as long as spares can make up for them.

## Tests
- `a_resumed_roll_puts_a_spare_in_the_place_of_a_host_that_has_not_come_back` in `crates/ferry/tests/commands/upkeep.rs`
