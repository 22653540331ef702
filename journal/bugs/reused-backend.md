+++
status = "mended"
+++

# reused-backend: a restore gave a VIP back a backend that had become another's

## How it showed
An independent test found half of a VIP's new connections at the other VIP's host, though every node had survived.

## Cause
[The comparison](../decisions/restore-comparison.md) took a VIP for unchanged if it kept one backend. It did not ask who had each backend.

## Fix
A backend comes back as draining if its host has ceased to serve that VIP and has begun to serve another. `ferry history` says so. With no survivor nothing can be compared, which is [restored-range](restored-range.md).

## Cost
A service that has only moved to another VIP since the backup looks the same. Its old VIP comes back with its backends draining, until the operator repeats the move or puts them back.

## Tests
- `the_operator_must_choose_if_a_survivor_differs_and_gets_either_configuration_whole` in `crates/protocol/tests/rules/restores/comparisons.rs`. The merging that had this bug has been [deleted](../decisions/restore-confirmation.md).
