+++
status = "mended"
+++

# roll-fills: a roll filled an instance that an operator had drained

## How it showed
An independent test ran `ferry drain 2` and then `ferry roll`. The wanted size went from 2 to 3.

## Cause
The roll filled any instance whose drain had lowered the wanted size, whoever had drained it.

## Fix
A roll's drain says in its key if the instance was drained already. The roll fills an instance only if its last other drain was a roll's.

## Cost
None.

## Tests
- `a_roll_leaves_an_instance_empty_that_an_operator_had_drained` in `crates/ferry/tests/commands/upkeep.rs`
