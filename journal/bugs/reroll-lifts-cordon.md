+++
status = "mended"
+++

# reroll-lifts-cordon: a roll that is begun again loses an operator's cordon

## How it showed
In an independent test a roll stopped at an instance that had been drained. A new roll, without `--resume`, exited with 0 and left that instance an ordinary spare.
An earlier test had once seen a drained instance take a lost host's place, though there was a spare. That did not repeat in a plain resumed roll, and may have been this.

## Cause
The restart had lifted the cordon, and a roll put back only the cordons that it had found itself.

## Fix
A roll also puts back one that an earlier roll found and never put back, if that instance is still empty and no later command has named it.

## Cost
None.

## Tests
- `a_new_roll_puts_back_a_cordon_that_an_abandoned_one_has_lifted` in `crates/ferry/tests/commands/upkeep.rs`
- `a_lost_host_is_replaced_by_the_spare_and_not_by_an_instance_that_an_operator_has_drained` in `crates/ferry/tests/commands/upkeep.rs`, which passed before the fix too
