+++
status = "mended"
+++

# split-vip: a restore gave a VIP's UDP back to its former tenant

## How it showed

An independent test of [the comparison](../decisions/restore-comparison.md) gave a VIP's TCP new backends, and its UDP to another tenant. After a restore both went to the first. No release had this.

## Cause

A VIP of both protocols was judged by the first that had changed.

## Fix

It keeps the later backends only if both protocols lead to them. Otherwise it takes no new connection until the operator has repeated the change.

## Tests

- `the_operator_must_choose_if_a_survivor_differs_and_gets_either_configuration_whole` in `crates/protocol/tests/rules/restores/comparisons.rs`. The merging that had this bug has been [deleted](../decisions/restore-confirmation.md).
